# The baseline

Commit `5fae9a3` is the first on which the main job runs. Later versions are measured against it.

## What was checked

- `pulse up --workload workloads/pullwick-peak.yaml --scale 0.00002` answered all 360 requests of
  `pullwick-vectors.jsonl` exactly, alternating between its two gateways. After `pulse down` and `pulse up`, every read
  among them gave the same answer as before the stop, including 59 whose answer the later writes had changed.
- `pulse bench workloads/pullwick-peak.yaml`, one run per mode: 102 processes, servers on 24 of the 32 cores of an AMD
  EPYC virtual machine. These two runs used the benchmark code of `5fae9a3` on top of `101900b`, a few commits earlier.
  **The machine was shared** with builds and tests (load average 50 to 90), so the latencies are upper bounds and the
  comparison is no goodput ratio.

| Scored period, 120 to 180 s | `strict` | `off` |
|---|--:|--:|
| Offered / achieved requests per second | 4,020 / 4,020 | 4,016 / 2,120 |
| Errors | 0 | 47% |
| Read p50 / p99 | 1.3 / 23 ms | 387 / 4,424 ms |
| Write p50 / p99 | 3.7 / 53 ms | 31 / 3,047 ms |
| Server CPU per successful request | 1,858 µs | 8,169 µs |
| Handler runs per successful request | 2.85 | 110.6 |
| Calls saved (96.7% is ideal) | 96.2% | |
| Replies received and checked, whole run | 552,032 | 404,513 |
| Violations | 0 | 0 |

## What it showed

- The hit rate was already near the ideal, and the CPU cost nine times the estimated floor of 200 µs. The handlers
  account for little of it, so the work ahead was in fixed costs and not in caching policy.
- CPU use was still falling when the run ended, from 10.2 cores at 95 s to 7.1 at 170 s at the same rate, which points to
  100 JVMs that each compile the same code. In the first five seconds, 318 requests per second kept 22 cores busy and 39%
  of them failed.
- `off` carried 3,600 requests per second without errors, at 75 handler runs and 5,500 µs each. Near 4,000 it alternated
  between working and shedding 70% of its load. Shedding deep in the graph wastes the work already done for a request:
  those periods cost up to 340 handler runs per success.

## A later commit against this baseline

`bin/pulse bench benchmarks/workloads/pullwick-peak.yaml --rate-factor 4 --duration 200 --warmup 160`: 16,032 requests/s without errors or
violations. Ranges of three alternating runs. The baseline fails goodput's write limit at this rate.

| Commit | CPU per request | Read p50 | Read p99 | Write p50 | Write p99 | Calls saved |
|---|--:|--:|--:|--:|--:|--:|
| `5fae9a3` (baseline) | 700 to 786 µs | 0.80 to 0.88 ms | 9.8 to 12.2 ms | 2.5 to 2.9 ms | 53 to 72 ms | 96.8% |
| `bf8f55f` | 599 to 627 µs | 0.58 to 0.61 ms | 6.7 to 11.8 ms | 3.5 to 3.6 ms | 14 to 24 ms | 97.3% |

A goodput search on `eae16b6` passed 8 s probes at up to 35,900 requests/s. It was stopped before its 30 s confirmation and its check.

## Steps of `1567f24` against version 0.1.0

`bin/pulse bench benchmarks/workloads/pullwick-{peak,steps}.yaml` in each checkout: a ramp and then steps of 22 s at 30,000, 36,000, 44,000, 52,000, 60,000, 72,000 and 105,000 requests/s. Each step is judged on its
last 15 s, so these are not 30 s goodputs. Three alternating runs; the first pair lost CPU time to other tenants. Every reply was checked, with no violation.

| Commit | Highest step within goodput's limits | Within the error limit | CPU per request at 44,000 | Read p50 at 105,000 |
|---|--:|--:|--:|--:|
| `1cdd00b` | None, 36,000, 36,000 | 36,000, 60,000, 52,000 | 418 to 431 µs | 0.1 to 0.2 s |
| `1567f24` | 36,000, 44,000, 44,000 | 60,000, 72,000, 60,000 | 427 to 439 µs | 2.0 to 3.8 s |

The ratio of the medians is 1.2; the target of 2 is **not met**. Two runs of `1567f24` failed one step below their highest. At 105,000 requests/s both commits fail about half of the
requests, and with `1567f24` the generator fell seconds behind too.

## Searches of the other graphs on six cores

`bin/pulse bench benchmarks/workloads/NAME.yaml --find-goodput --mode MODE`, with `--rate-factor` from 0.4 to 3 as the starting
point. Each row is one machine. Cells give requests/s and, in parentheses, server CPU per request at that rate.

| Workload | Commit | `strict` | `off` | `ttl` | `async` | `strict` / `off` | `strict` / `ttl` |
|---|---|--:|--:|--:|--:|--:|--:|
| `hotel-reservation` | `bf8f55f` | 10,747 (361 µs) | 1,934 (1,871 µs) | 5,430 (641 µs) | 8,669 (433 µs) | 5.6 | 2.0 |
| `hotel-reservation` | `2e02cff` | 7,702 (449 µs) | 2,349 (1,645 µs) | 7,706 (483 µs) | | 3.3 | 1.0 |
| `social-feed` | `bf8f55f` | 10,270 (462 µs) | 812 (4,220 µs) | | | 12.6 | |
| `social-feed` | `2e02cff` | 8,395 (562 µs) | 1,108 (3,869 µs) | 2,076 (2,081 µs) | | 7.6 | 4.0 |

The latency limits ended every search, with 3.4 to 4.7 of the six cores busy, so the figures vary by up to 40% between
runs. That `strict` exceeds `async` is within this variation.

With `--test-overload`, the four `strict` clusters met the limits again 1 to 6 s after every cache was dropped at 70% of
their goodput. Offered twice their goodput, they delivered 165% to 200% of it, with a read p99 of 53 to 999 ms.
