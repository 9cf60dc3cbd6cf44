# Figures of earlier builds

These runs stood in the [performance page](../docs/performance.md) before [the final runs](final-figures.md). Each names its commit, and none describes the current build. Most had leases of 2 or 4 s.

[Benchmarking](../docs/reference/benchmarking.md) defines goodput and the modes. Unless a section says otherwise, figures are from a 32-core AMD EPYC
virtual machine with no other job, with servers on 24 cores and the generator on 8, over loopback. Every figure of a workload here was measured with
[`--codec padding`](../docs/reference/benchmarking.md#codecs), which omits the cost of the default codec; add that option to the commands.

## Storefront goodput

`bin/pulse bench benchmarks/workloads/pullwick-{peak,steps}.yaml --server-build BUILD --json FILE`, summarized by `benchmarks/scripts/summarize-steps.jq`: 102 processes, and steps of 22 s at 30,000, 36,000,
44,000, 52,000, 60,000 and 72,000 requests/s. The overlay's last step was changed to 16,000, and the generator had a pre-touched 4 GiB heap. Each step is judged on its last 15 s, so these are not 30 s goodputs.
Commit `4fcf674` alternated three times with version 0.1.0 (`1cdd00b`), whose runs ended at 52,000. The first pair lost CPU time to other tenants. Every reply was checked, with no violation.

| Figure | `1cdd00b` | `4fcf674` | Target |
|---|--:|--:|---|
| Highest step within goodput's limits | None, 36,000, 44,000 | 52,000 \*, 52,000, 52,000 | Twice as high: 1.2 to 1.4, **not met** |
| Within the error limit | 30,000, 52,000, 52,000 | 72,000 in each run | |
| Read p50 at 52,000, ms | 113, 7.3, 3.2 | 2.9, 2.8, 2.8 | |
| Read p99 at 52,000, ms | 383, 59, 33 | 21, 18, 20 | |
| CPU per request at the first row's step, µs | None, 491, 418 | 308, 311, 314 | 310: **met once** |
| Longest collector pause at 52,000, ms | 56, 36, 35 | 31, 18, 20 | 5: **not met**; see [Collector pauses](#collector-pauses) |
| Write p50 at 16,000, ms | | 4.6, 2.1, 2.4 | 2.5: **met twice** |

\* This run missed the read p99 at 44,000, with 28 ms.

The checks added since then [lower the median by one step](correctness-cost.md#storefront-goodput).

At 60,000, read p99 was 133, 28 and 33 ms, with 18 of the 24 cores busy. [Waits for a core and collector pauses](roofline.md#where-it-stands) set it. At 72,000 it was 0.4 s or more, and the generator fell behind.

| One run each, `4fcf674` | Result | Target |
|---|---|---|
| `--mode off --rate-factor 0.1` | No step met the latency limits. The last, 5,200 requests/s, had no errors, a read p99 of 125 ms and 20 busy cores. | |
| Goodput of `strict` / that rate | 10, an upper bound, because `off` was not driven to errors | 10: **not shown** |
| Both without errors | 13.8; neither reached its limit | 15: **not shown** |
| With `two-gateways.yaml` | 44,000 requests/s, or 85%. At 52,000, read p99 was 26.4 ms. | 90%: **not met** |

The other speed targets are under [HTTP hits](#http-hits), [In-process hit](#in-process-hit), [Traffic without reuse](#traffic-without-reuse) and
[Goodput of other graphs](#goodput-of-other-graphs).

### The unsafe modes

These were last compared on version 0.1.0 (`d9e55de`), with one `--find-goodput` per mode. That version's search understated goodput.

| Mode | Goodput, requests/s | Read p50 / p99 | Write p99 | CPU per request | Handler runs per request | Stale replies |
|---|--:|--:|--:|--:|--:|--:|
| `strict` | 22,983 | 0.77 / 8.4 ms | 16 ms | 662 µs | 1.83 | 0 of 9,709,986 |
| `async` | 15,562 | 1.1 / 11 ms | 13 ms | 962 µs | 2.30 | 351 of 3,590,102 |
| `ttl` * | 7,222 | 27 / 165 ms | 53 ms | 2,619 µs | 22.2 | 34,126 of 1,347,585 |
| `off` * | 3,061 | 87 / 270 ms | 81 ms | 5,797 µs | 74.1 | 0 of 563,050 |

\* Read p50 was above 5 ms at every rate, so this is the highest rate within the error limit alone.

![Latency against load](latency-load.svg)

### Failures at peak

`pullwick-peak.yaml` with `failover-at-peak.yaml`, `--rate-factor 4` and 2 s leases: 16,000 requests/s, commit `0b6aae3`. Three runs each met all 16 objectives. No request failed after
the warm-up, and all 13.8 million replies were checked, with no violation.

| Fault | Read p99, ms | Slowest write, ms |
|---|--:|--:|
| Crash of a store leader | 9.7, 8.5, 8.3 | 504, 442, 395 |
| Pause of a store leader | 72, 33, 28 | 1,245, 1,130, 1,401 |
| Crash of an inner instance | 7.4, 6.7, 6.3 | 70, 36, 59 |
| Rolling restart | 13, 13, 13 | 266, 346, 248 |

One run of that commit had the default lease and 36,400 requests/s, 70% of the goodput, from its first second. Its 7.6 million replies had no violation.

| Phase | Outcome |
|---|---|
| Cold start | 90% of the requests succeeded after 30 to 35 s (target 15 s: **not met**). |
| The same four faults, closer together | No request failed. |
| Twice the goodput for 20 s | About 62,000 requests/s succeeded in its second half, but read p99 was 4.6 s (target 100 ms: **not met**). The generator was up to 4.5 s behind, and almost nothing was refused. |

`pullwick-faults.yaml` (4,000 requests/s, 2 s leases, commit `bbd5570`, one run) met all 16 objectives. A gateway's pause failed 871 requests, dropping every cache 9,941, and
the other five faults none. For that pause, `strict` has not been compared with `off` at 70% of each one's capacity.

## Hot item

`bin/pulse bench benchmarks/workloads/hot-item.yaml --duration 85`, commit `eae16b6`, one run, which met every objective without a violation.
A price change with 60,000 dependents per level took 12.7 ms at the median (limit 20) and 13.2 ms at most (limit 50). Unrelated
writes had a p99 of 5.2 ms (limit 15).

With `benchmarks/workloads/hot-item-600k.yaml` on seven server cores (two runs between `f201476` and `a1ce2a3`, one with an earlier first change), the first change took 209 and 234 ms and the second 91 and 187 ms
(target 50: **not met**). The misses that it causes [compete with its acknowledgements](hot-item-fan-out.md#600000-dependents-on-seven-cores) for those cores.
On 24 server cores (`--duration 195`, commit `0b6aae3`, one run), the two changes took 34 and 86 ms; their order was not recorded.

With `benchmarks/workloads/hot-item-burst.yaml --duration 66` (commit `4fcf674`, one run), none of 10,000 price changes in one second was refused. They took 0.8 s at the median
(limit 50 ms) and 1.5 s at most (limit 0.5 s): **not met**. There was no violation.

## Collector pauses

`bin/pulse bench benchmarks/workloads/collector-pauses.yaml --server-cores 3 --rate-factor 0.85 --duration 106`: seven JVMs with full budgets on three cores, at 5,100 requests/s. Ranges of three alternating
runs, two at a time on an 8-core machine, without errors or violations. A pause is a whole safepoint.

| Commit | Collector | Median pause | Longest (target 5 ms) | Read p99 | CPU per request | Resident memory |
|---|---|--:|--:|--:|--:|--:|
| `d5aeca3` | G1 | 10 to 11 ms | 42 to 52 ms | 12 to 21 ms | 270 to 303 µs | 3.2 GiB |
| `93c374f` | G1 (default) | 10 to 11 ms | 24 to 39 ms: **not met** | 10 to 11 ms | 233 to 259 µs | 2.9 GiB |
| `93c374f` | `-XX:+UseShenandoahGC` | 0.2 ms | 3.8 to 6.7 ms: **met twice** | 10 to 19 ms | 257 to 300 µs | 4.1 GiB |

## Racing reads and a write-hot key

`diamond-race.yaml --duration 55` (9,000 requests/s; commit `4fcf674`, one run) had a write p99 of 79.4 ms, against a target of 80, without errors or violations. Its reads wait 1.1 s in their
handlers, and its write request includes a read that waits about 25 ms.

Commit `5edc26e`; ranges of three runs, all without errors or violations:

| `bin/pulse bench benchmarks/workloads/...` | Load | Most in flight | Read p99 | Write p50 | Write p99 | Write limit |
|---|---|--:|--:|--:|--:|---|
| `write-hot-key.yaml --duration 60` | 5,000 writes/s and 10,000 reads/s of one key | 297 | 10 to 12 ms | 3.9 to 4.0 ms | 6.4 to 7.8 ms | 25 ms, met |

## Replicated log

Three replicas in one JVM on one ext4 virtual disk; a 32-core AMD EPYC virtual machine shared with other work. Ranges of
three closed-loop runs. CPU covers all three replicas, and about doubles when entries are 2 ms apart.

| Entry | Outstanding | Entries/s | p50 | CPU per entry |
|---|--:|--:|--:|--:|
| 256 B | 1 | 1,460 to 2,200 | 0.43 to 0.58 ms | 610 to 770 µs |
| 256 B | 256 | 99,000 to 202,000 | 1.0 to 2.0 ms | 9 to 18 µs |
| 64 KiB | 1 | 620 to 1,190 | 0.59 to 1.24 ms | 1,050 to 1,860 µs |

The next commit after the leader is stopped takes 56 to 128 ms, not counting the store's wait for leases. To reproduce,
run `java -XX:+UseSerialGC dev.pulsecache.replication.CommitBenchmark DIRECTORY` on the `replication` module's test class path.

## Spring Boot

`WARM_UP_S=6 DURATION_S=6 examples/spring-postgres/run.sh --benchmark` compares the JPA example with itself without the starter and triggers.
Its 16 connections read and write 10,000 entities with Zipf 0.99 keys. The figures are from three alternating runs with the triggers of commit `e7be5c7f`, on PostgreSQL 15, with every process on
6 cores of an Intel Xeon virtual machine whose other cores were busy. **A single service with such cheap queries is slower with the cache at 85% reads.**

| Workload | No cache, requests/s | Hits | Ratio in each run | Target | CPU µs per request, without and with the cache |
|---|--:|--:|--:|---|--:|
| Writes only | 7,456 | | 0.48, 0.47, 0.46 | 0.8, **not met** | 671, 1,413 |
| 85% reads | 9,406 | 81% | 0.76, 0.78, 0.78 | 1.3, **not met** | 578, 720 |
| 85% reads, through the chain of three services | 2,200 | 79% | 1.81, 1.87, 1.91 | 3, **not met** | 2,349, 1,210 |

| Round trips to PostgreSQL, and to the store | No cache | Pulse Cache | Floor |
|---|--:|--:|--:|
| Miss after a write | 3, 0 | 4, 1 | 3, 1 |
| First miss | 3, 0 | 4, 2 or 3 | 3, 1 |
| Write | 3, 0 | 4, 1 | 3, 1 |

CPU time is the bottleneck. Of a write's further 740 µs, the service takes 365, PostgreSQL 300 and the store 75. A write to a table without triggers runs at 0.8 of the rate without the starter, so
[track only the tables that repay it](../docs/guides/postgresql.md#which-tables-to-track). [The journal](postgres-write-floor.md) has the floor, and the most that each other design could gain.

`run.sh --hit-rate` sends each read 2,000 times over 100 products in 20 s, while other rows of the same tables are written five times a second. One run
on an 8-core AMD EPYC virtual machine, at `065124e`:

| Read | Hits |
|---|--:|
| A JPA entity by key, with an eager join and a lazy list | 100% |
| A page of such entities | 100% |
| A join on keys, and a Feign call | 99.9% |
| Calls to both of those services | 99.9% |

## HTTP hits

`benchmarks/scripts/http-hits/run.sh`: each server on one core, 10,000 responses of 512 bytes, `wrk` with 128 connections and no
pipelining. Five alternating runs of 4 s on an otherwise idle 8-core AMD EPYC virtual machine. Rates
are per second of the server's CPU time.

| Server | Hits per CPU-second, median | Range | Pulse Cache / server | Target |
|---|--:|--:|--:|---|
| Pulse Cache gateway | 42,500 | 38,700 to 47,100 | | |
| nginx 1.22 `proxy_cache` | 31,000 | 29,900 to 34,000 | 1.37 | 1.5, **not met** |
| Varnish 7.1 | 14,700 | 11,500 to 17,500 | 2.9 | 2, met |

The kernel takes about 62% of the gateway's time.

On eight cores (`SERVER_CPU=0-7 CLIENT_CPUS=8-23 CONNECTION_COUNT=512 DURATION_S=3`, commit `4fcf674`), three alternating rounds gave 332,000, 66,000 and 67,000 hits/s, against nginx's 281,000, 297,000 and 297,000
(target 1.5 times: **not met**). The first round followed 20 s of load. The others followed 3 s without any, after which the gateway used little more than one core.
[That defect](http-server.md#a-gateway-that-stayed-on-one-core) is fixed, but the comparison has not been repeated.

## Sidecar

`WARMUP_S=6 DURATION_S=1 benchmarks/scripts/sidecar/run.sh`: one client's median latency in µs to a Node.js application that does no work, with everything on two
cores of a 32-core AMD EPYC virtual machine that other work kept overloaded. Ranges of three alternating runs.

| Path | 200 B read | 200 B write | 1 MiB read | 1 MiB write |
|---|--:|--:|--:|--:|
| Direct | 99 to 118 | 96 to 126 | 419 to 503 | 464 to 615 |
| Two nginx proxy hops | 329 to 371 | 282 to 406 | 1,962 to 2,439 | 2,072 to 2,353 |
| Sidecar miss or write | 252 to 304 | 140 to 292 | 1,481 to 1,544 | 1,523 to 2,312 |
| Sidecar hit | 68 to 93 | | 542 to 753 | |
| Miss or write without an echo of `Pulse-Context` (`ECHO=off`, a separate run) | 313 to 399 | 269 to 397 | 1,703 to 2,425 | 1,612 to 2,029 |

Sizes are those of the response.

## Links and TLS

`benchmarks/scripts/LinkBenchmark.java`, run with the class path `"$(bin/build-cli)/*"` and the [default JVM options](../docs/reference/cli.md#jvm-options): CPU at both ends of one
loopback link per call, on the same shared machine. Ranges of three runs.

| Response | In flight | Plaintext | Mutual TLS |
|---|--:|--:|--:|
| 200 B | 64 | 1.7 to 2.1 µs | 2.1 to 2.2 µs |
| 200 B | 1 | 87 to 99 µs | 97 to 116 µs |
| 1 MiB | 1 | 1.3 to 1.5 ms | 1.9 to 2.2 ms |

On a whole cluster, mutual TLS on links and Raft traffic raised server CPU per request by 11% and 17% in two alternating pairs of
runs (835 to 928 µs, and 700 to 821 µs). That is `pulse bench benchmarks/workloads/hotel-reservation.yaml --warmup 40 --duration 52` at 4,000
requests/s on an idle 8-core machine, with and without a `--base-config` that holds the output of
`pulse certificates --cluster pulse` and `gateway: plaintext`. See also [its goodput](#goodput-of-other-graphs).

## In-process hit

`benchmarks/jmh/run.sh HitBenchmark -t THREADS`: a hit through `ReadContext.call` with the default codec, against a Caffeine
lookup plus a clock read. Nanoseconds per call and thread, with JMH's 99.9% interval, on a 32-core AMD EPYC virtual machine
shared with other work.

| Keys | Threads | Hit | Caffeine | Ratio (target 3) |
|--:|--:|--:|--:|---|
| 1,000 | 1 | 247 ± 136 | 61 ± 13 | 4.0, **not met** |
| 1,000 | 4 | 239 ± 85 | 66 ± 7 | 3.6, **not met** |
| 100,000 | 1 | 1,465 ± 1,111 | 1,191 ± 727 | 1.2 |
| 100,000 | 4 | 1,341 ± 125 | 827 ± 177 | 1.6 |

The table predates the [removal of a custom request encoder](codec-libraries.md#removing-the-encoder-for-flat-records), which made a hit
with 1,000 keys 41% to 52% slower.

## Traffic without reuse

`bin/pulse bench benchmarks/workloads/no-reuse.yaml --server-cores 7 --mode MODE`, with G1, on an otherwise idle 8-core AMD EPYC virtual
machine. `strict` uses 892 to 938 µs of server CPU per request (six runs) and `off` 872 to 901 µs (three runs). The ratio of the
medians is 1.01; the target is 1.1.

On `long-tail.yaml` (six server cores, commit `599df1b`, alternating runs), `strict` uses 917, 939 and 923 µs and `off` 900, 909 and 851 µs. The ratio of the medians is 1.03 (target 1.0: **not met**).
`strict` met its latency and error objectives.

## Full size, simulated

`pullwick-peak.yaml` at 400,000 requests/s on the [simulated runtime](../docs/internals/scale-simulation.md), one seed, with default settings apart from
`lease: {duration: 2s}` in `--base-config`. The targets are 3.5 calls, 9 frames and 0.5 lease frames per request.

    bin/simulate scale benchmarks/workloads/pullwick-peak.yaml

| Run, seconds 120 to 180 unless stated | Commit | Calls | Frames | Lease frames | Links | Leased links | Idle CPU |
|---|---|--:|--:|--:|--:|--:|--:|
| 2,800 processes, random load balancer | `8c433d3` | 3.90 | 8.97 | 0.39 | 295,000 | 74,000 | 0.4% |
| Seconds 240 to 300: `--warmup 240 --duration 300 --key-share 0.05` | `8c433d3` | 3.48 | 8.37 | 0.44 | 294,000 | 80,000 | |
| `--balancer affinity` | `0ba1696` | 3.13 | 8.01 | 0.81 | 270,000 | 150,000 | |
| 10,300 processes: `--instance-factor 4 --hosts 1000 --shards 100 --key-share 0.03` | `0ba1696` | 4.23 | 11.8 | 1.65 | 1,687,000 | 337,000 | 0.5% |

The calls are **not met** until the caches have filled for about four minutes. Gateways make 1.97 of them, and eight times the memory budgets saves only 0.03.
At 10,300 processes all three targets are **not met**, and the most popular uncacheable query, which merged keys exaggerate, saturates its instances.

In the first run, all 5.5 million replies were checked, with no violation. The median host sends 7,400 packets a second and the busiest 19,800, without TCP's
acknowledgements. The last column is the processes' CPU use from 10 to 20 s after the traffic ends, at 17,000 and 60,000 frames a second.

With the overlays in `benchmarks/workloads/recovery`, no request failed from 10 s after each disturbance: a leader's host that is slow for 8 s, a tenth of the hosts
paused for 5 s, a network stalled for 3 s, and twice the traffic for 30 s. The same holds with clients that retry twice. Each is one seed of `46da548` with
`--real-time --key-share 0.04` and 4 s leases. Merged keys refill faster than real ones, so this is optimistic. Only the check of the paused hosts without retries ran to its end:
it decided 10,446,471 of 10,450,062 replies, with no violation.

## Several machines

These runs use [`pulse multihost`](../docs/reference/multihost.md), default settings and a random load balancer, on shared 4-core virtual machines. Their speeds differ by up to a factor of 2, and traffic
passes through user-space tunnels on their own cores, with an idle round trip of 2 to 3 ms. Generators have their own machines.

### Full size

One run of `pullwick-peak.yaml` and `pullwick-full-size-recovery.yaml` with `--scale 1 --shards 100`, at commit `8c433d3`: 2,800 processes on 400 machines, and 36 generators.
All 120,522,794 replies were checked, with no violation. The check took 15 minutes on one machine.

| Seconds | Event | Failed requests | Target |
|---|---|--:|---|
| 0 to 20 | Cold JVMs and caches, at up to 7,000 requests/s | 11,221 (12%) | |
| 20 to 190 | The rate rises to 400,000/s. | 0 | |
| 190 to 310 | 400,000 requests/s | 0.007% | 0.1%: met |
| 310 to 330 | The most popular price changes, and a store leader is killed. | At most 4 | 0.5%: met |
| 330 to 360 | A machine with two gateways pauses for 8 s. | 2,034 (0.017%) | 0.5%: met |
| 360 to 385 | A leader's host delays its packets by 600 ms for 8 s. | 188 | 0.1% after 10 s: met |
| 385 to 415 | 500,000 requests/s for 10 s | 0 | 0.1% after 10 s: met |

| At peak | Measured | Target |
|---|--:|---|
| Read p99, seconds 190 to 310 | 205 ms | 100 ms: **not met** |
| Write p99, seconds 190 to 310 | 225 ms | 250 ms: met |
| Read and write p50, from second 190 on, as in the rows below | 45 and 49 ms | |
| Remote calls per request | 3.66 | 3.5: **not met** |
| Frames per request, and those for leases and clocks | 8.64 and 0.43 | 9 and 0.5: met |
| Cores used by Pulse Cache, of 1,600 | 410 | |
| Busy cores, with the kernel's networking and the tunnels | 965 | |

Event loops waited for a core 1.2 times as long as they ran; the [journal](brownout.md#full-size) has the profile. The peak has not been run on 800 cores.

### One tenth of the size

`pullwick-peak.yaml` with `--scale 0.1`: 304 processes on 45 machines, and 12 generators. Each `strict` run had 15 to 22 million replies; all were checked, with no violation. Figures are from commit `7264f98`
unless stated.

At 80,000 requests/s, read p50 is 14 to 17 ms and p99 90 to 160 ms; `pullwick-tenth-size.yaml` scored 102 ms (target 100 ms: **not met**). A request takes 2.8 remote calls and 6.7 frames.

| Mode, in steps of 30 s | Commit | Highest step within 0.1% errors | Next step |
|---|---|--:|---|
| `strict` | `7264f98` | 130,000/s in one run; another failed 0.19% there | Not tried |
| `strict`, `--balancer affinity` | `45bd27e` | 105,000/s, with 2.4 calls and 5.8 frames per request | 130,000/s fails 0.4 to 2.8%. |
| `ttl`, with stale replies | `45bd27e` | 16,000/s | Not tried |
| `off` | `7adaadd` | 7,000/s | 9,000/s fails 0.3 to 10%. |

The first row's clean run is `pullwick-tenth-size.yaml`. The other rows use `brownout-at-peak.yaml` without its faults, and with these steps as its rate: 80,000, 105,000 and 130,000 after a ramp of
110 s for affinity; 7,000, 11,000 and 16,000 after 45 s for `ttl`; 7,000, 9,000 and 12,000 after 45 s for `off`.
The two older commits placed processes less evenly, so their rows may be low. `async` was not run.

With `brownout-at-peak.yaml --rate-factor 2`, three of three runs met every objective. Cells are the percentage of requests that failed.

| Seconds | Limit | Three runs |
|---|--:|--:|
| 145 to 160: no fault | 0.1 | 0, 0.0001, 0 |
| 160 to 173: a leader's host is slow for 8 s | 1 | 0.12, 0.39, 0.14 |
| 173 to 200 | 0.1 | 0, 0, 0 |
| 201 to 210: 200,000 requests/s | 60 | 9.5, 13.4, 13.7 |
| 216 to 260 | 0.1 | 0.0001, 0.002, 0.006 |
| 269 to 320: from 5 s after a shard had no majority for 4 s | 0.1 | 0.036, 0.091, 0.001 |

The cost of a slow host depends on what else runs there: in these runs a gateway and three service instances, none of which calls another.

Of the faults below, the first two replace that overlay's at seconds 150 and 240, in a run whose rate then rises to 130,000/s. The last two are those of `pullwick-tenth-size.yaml`. Each ran once.

| Event | Outcome | Target |
|---|---|---|
| Every cache is dropped at 80,000/s. | 0.85% of the next 45 s time out, nearly all in the first 5 s. No request fails after 25 s. | 1%, and 90% succeed within 45 s: met |
| A shard has no majority for 15 s at 80,000/s. | Up to 68% fail meanwhile, and 0.02% from 5 to 10 s afterwards. | 0.1% after 5 s: met |
| A leader is killed at 40,000/s. | 2 requests fail. | 1,000: met |
| A machine with two gateways pauses for 8 s at 40,000/s. | 1,990 fail, including those sent to its gateways. | 1,000 without those: not counted separately |

## Workloads on eight cores

Everything in this section ran on 8-core AMD EPYC virtual machines with no other job: six cores for the servers and two
for the generator, a round trip below 0.1 ms. The hypervisor took up to 7% of the CPU time. Each figure is one run unless stated, and no
run in mode `strict` or `off` had a violation.

### Goodput of other graphs

`bin/pulse bench benchmarks/workloads/NAME{,-steps}.yaml --server-build BUILD`, alternating with version 0.1.0. Cells are each run's highest 15 s step within goodput's
limits, in requests/s. The target for the ratio of the medians is 1.7.

| Workload | `1cdd00b` | `cfe98ea` | Ratio |
|---|--:|--:|---|
| `hotel-reservation` | 10,000, 10,000, 14,000 | 19,000 \*, 19,000, 14,000 \* | 1.9; 1.4 without starred steps |
| `social-feed` | 8,500, 5,500, 10,000 \* | 10,000 \*, 10,000 (two runs) | 1.2, **not met** |

\* The run missed a limit at a lower step. On these machines, one build's CPU time per request varies by up to 30% between runs.

With mutual TLS on every connection (`--base-config`, `--warmup 80 --rate-factor 1.5`, commit `5edc26e`), the goodput of `social-feed`
on three machines was 8,788, 4,347 and 3,702 requests/s, against 10,001, 10,481 and 5,251 without: 12% to 59% less. The first
plaintext search met only the error limit.

### Tens of millions of dependencies

`bin/pulse bench benchmarks/workloads/dependency-overflow.yaml` offers 7,000 requests/s. In three shortened runs of `93c374f`, the first write took 74, 74 and 107 ms (limit 50: **not met**), the
second 30 to 65 ms, and later ones 11 to 30 ms.

Its overlays ran on three or four cores of a loaded machine, where the first missed two latency limits and the second had errors. Figures are those of the one `reports` process.

| Overlay | Budget | Peak edges | Bookkeeping | Per edge | Resident memory |
|---|--:|--:|--:|--:|---|
| `dependency-hold.yaml` | 2,048 MiB | 62.6 million | 1,269 MiB | 21.2 B | 1,689 MiB |
| `dependency-churn.yaml` | 128 MiB | 6.0 million | 125 MiB | 21.8 B | 888 MiB at minute 10, 890 MiB at minute 30 |

Between those minutes no process grew by more than 0.7% (target 5%), apart from the gateways, which that workload restarts.

### Violations of the unsafe modes

`bin/pulse bench benchmarks/workloads/diamond-race.yaml --server-cores 7 --mode MODE`, at 9,000 requests/s.

| Mode | Replies checked | Most in flight | `freshness` | `step_order` | Errors | Write p99 |
|---|--:|--:|--:|--:|--:|--:|
| `strict` | 697,191 | 16,459 | 0 | 0 | 0.07% | 430 ms |
| `async` | 698,604 | 13,661 | 2,289 | 19,377 | 0 | 201 ms |
| `ttl` | 700,147 | 14,457 | 426,849 | 12,075 | 0 | 137 ms |

The machine is too small to judge latency or errors: the generator's one core alone delayed requests by 440 to 620 ms at p99.

### Injected faults

`bin/pulse bench benchmarks/workloads/fault-campaign.yaml --shards 2`, on 17 processes, with these options:

| Options | Commit | Faults injected | Replies checked | Errors | Violations |
|---|---|--:|--:|--:|--:|
| `--random-faults 60 --duration 280 --fault-seed 70` | `8c433d3` | 60 | 3,495,698 | 1.1% | 0 |
| The same with seed 71 | `8c433d3` | 60 | 3,533,864 | 0.021% | 0 |
| The same with seed 72 | `8c433d3` | 60 | 3,528,600 | 0.11% | 0 |
| The same with seed 73 | `8c433d3` | 60 | 3,530,249 | 0.058% | 0 |

[Guarantees](../docs/guarantees.md#what-clients-see) has the effect of one fault at a time.
