# Reproducing the collapse in the simulation

## Problem

On 400 machines, commit `e747cd8` failed 97% of its requests 8 s after one shard stalled, and never recovered. On 45 machines a slow leader
failed 1.5 million requests over 40 s. The [scale simulation](scale-simulation.md) had no queues, and predicted 28 failures for such faults.
[The manual](../docs/internals/scale-simulation.md) describes the present model.

## What was tried

| Step | Outcome |
|---|---|
| Packet queues with a fixed rate, which do not wait for a core | At scale 0.1 the two `auth` hosts saturated at 62,000 requests/s; the real cluster held 115,000. |
| Packet queues as threads that compete with the loops | Kept. A busy host then batches more, as real ones do. |
| Small clusters of 1-core hosts | No collapse. Their loops batch so well that 2.5 times the traffic was served. A low packet rate is the right way to weaken a host. |
| A slow leader, with all queues in place | **No collapse:** 3 failures at scale 0.1. The wrong guess was that queues suffice. |
| The new leader runs uncompiled code, ten times slower for 3 s | The collapse appeared. The factor was a guess. A later real run had a new leader that needed 3.3 s to reclaim its keys. |
| Stalls of 4 ms in the packet queues | Read p50 / p99 at 80,000/s went from 9 / 38 to 25 / 124 ms; measured, 25 / 160. |
| First fit: 36 µs per call at each end | `auth` needed 0.65 cores for hits that really take under 0.42, and limited the full-size cluster. |
| Second fit: 16 µs at the callee, 81 at the caller | Kept. 52 cores in processes (measured: 51), 29 / 151 ms. Gateways and views are busiest, as measured, but at 0.67 cores instead of 0.5. |

Raft became a small real implementation whose messages carry the whole log by reference. Running MicroRaft was not tried: it has its own disk and random numbers.

**Speed.** A request takes about 150 µs of CPU at scale 0.1, and 250 to 300 at full size. The profile is flat and consists of cache misses; no method has 8%.
Hosts now stay on one thread, threads spin between windows, and frames are counted in arrays. These three were not timed separately.

## Calibration

The runtime of `e747cd8`, with `testing/` of `e1bb482` (first fit).

| Scenario | Measured | Simulated |
|---|---|---|
| Full size, warm | 4.3 calls, 10.4 frames, 320 cores at 315,000/s | 3.9, 9.2 and 339 at 400,000/s |
| Slow leader, scale 0.1, key share 0.15 | 1.5 million failed over 40 s; five elections | 65% failing after 40 s; an election every 3 to 8 s |
| The same with exact keys | | 86% failing after 130 s |
| Full size, key share 0.07 | 97% failed; 1.1 to 1.5 million retries/s; 90% of results lost; 341 elections in 3 min | Slow leader: 59% failing. Paused hosts: 65%. Network stall: 88%, up to 1.7 million retries/s, all results lost, 195 elections in 3 s. |

The model is too pessimistic at scale 0.1, where the real collapse ended by itself. At full size it needs an injected fault, and merged keys make it
optimistic: they refill 14 times faster. It also lacks worker threads, the compiler's own CPU use, the cost of new HTTP connections, and unsent bytes.

## What each change gained

`brownout-at-peak.yaml` at scale 0.005 (4,000/s, 9 hosts of 6,000 packets/s, exact keys), first fit, one seed. Each row adds to the one above,
because three of four commits did not compile alone. Cells are failed requests, with the timeouts among them in parentheses.

| Runtime | Slow leader | Surge | No majority for 4 s |
|---|--:|--:|--:|
| `e747cd8` | 8,993 (1,742) | 73,872 (31,206) | 16,527 (8,586) |
| Leases lapse instead of revoking (`55f77c6`) | 20,756 (2,316) | 34,638 (5,605) | 7,176 (356) |
| One admission controller (`2ad0461`) | 17,206 (7) | 85,470 (16,639) | 15,270 (594) |
| One leader search, a retry budget (`0124600`) | 18,111 (10) | 53,046 (12,132) | 10,379 (5) |
| Write batching, less diversion (`59406f9`) | 30,937 (8) | 51,114 (7,178) | 18,063 (5) |
| Election policy (`c6363da`) | 19,128 (249) | 35,305 (7,912) | 19,261 (5) |
| `SUSPEND` and `RESUME` (`5cdf5a0`) | 13,735 (58) | 82,480 (5,202) | 10,299 (3) |

Timeouts became refusals, but the totals show no trend: this cluster has two gateways, and recovers by itself even on `e747cd8`. The full size shows the gains.
Cells are the failed share 10 to 15 s after the fault; * marks a run that was stopped earlier, still collapsed.

| Full size, first fit | Slow leader | Paused hosts | Network stall |
|---|--:|--:|--:|
| `e747cd8` | 59%* | 65% | 88%* |
| With lapsing leases, admission, the retry budget and batching (`e1bb482`) | 0 | 0 | 0.29%; 235 elections, 73% of results lost |
| Also the election policy and `SUSPEND` | | | 0.07% after 6 s; no election, results kept |

With the second fit, `1567f24` and 4 s leases, all three had no error from 10 s after the fault, with and without retrying clients. The surge made no progress in 28 GiB at a key share of 0.07. At 0.04 and `ad580aa` it had no error from 10 s
after its end either, with and without retries. With `d5c9077` and 4 s leases, a slow leader at scale 0.02 kept its term and failed 71 of 208,000 requests.

Open: on `d5c9077`, errors lasted 5, 5, 6 and 13 s after the 4 s loss of a majority in four runs of `fault-mix.yaml` at scale 0.01. The last (4 s leases, seed 2) is not diagnosed.

## Keeping results

`recovery/fault-mix.yaml` at scale 0.01 (8,000/s, 15 hosts of 8,000 packets/s, 4 shards, exact keys). Failed requests of 1.04 million, first fit, one seed.
Lapsing is the parent of `5cdf5a0`. Write delay is the mean of each second's p99 over the 20 s around the paused host.

| Design | Lease | Leader crash | Instance crash | Paused host | Slow leader | No majority | Restart | Total | Write delay |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Revoke (`e747cd8`) | 2 s | 27,179 | 1 | 78 | 45,563 | 64,908 | 11,314 | 149,043 | 0.5 s |
| Lapse | 2 s | 45,077 | 4,619 | 93 | 33,155 | 35,713 | 581 | 119,238 | 0.6 s |
| Suspend | 2 s | 14,283 | 2,316 | 90 | 30,101 | 17,731 | 1,053 | 65,574 | 0.6 s |
| Suspend | 3 s | 17,665 | 4,921 | 97 | 21,642 | 9,403 | 174 | 53,902 | 1.0 s |
| Lapse | 4 s | 215 | 1,578 | 99 | 38,061 | 3,330 | 750 | 44,033 | 1.4 s |
| Suspend | 4 s | 2,596 | 2,279 | 95 | 10,798 | 0 | 54 | 15,822 | 1.4 s |
| Lapse | 10 s | 1,853 | 3,346 | 625 | 2,750 | 2,122 | 6,380 | 17,076 | Timeouts for 3 s |
| Suspend | 10 s | 2,075 | 888 | 626 | 852 | 2,096 | 370 | 6,907 | Timeouts for 3 s |

Suspension wins at every lease. At 4 s a write behind a paused holder still ends within the request timeout; at 10 s it does not.
An instance crash became worse than on `e747cd8`, which refused nothing. The service has only two instances at this scale.

With the second fit and `c3f5955`, two seeds failed 94,913 and 276,848 requests at 2 s, 19,842 and 95,783 at 3 s, and 16,895 and 11,597 at 4 s.

## Sustaining effects that it found in the new code

| Observation | Mechanism |
|---|---|
| Half of all requests were refused for 23 s after a surge, on idle hosts | Seven links were in TCP back-off, and their overdue pings counted as a queue of the whole cluster. Changed in `516cdab`. |
| At full size with retrying clients, 2 to 4% were still refused 9 s after a pause | The `auth` loops reported 3 ms of delay for a quarter of the requests, and a dozen gateways' limits stayed below 1. The second fit, which gives `auth` its measured headroom, removed it without a change to the runtime; `1567f24` then changed the controller. It was not run again with `auth` saturated. |
| Without a majority, calls rise from 18,000 to 81,000/s | Suspended pages are recomputed and then refused. It ends within a second of the fault. |
| After the majority returned, 60% timed out until the run ended, and nothing was refused (two of three seeds, 2 s leases) | A saturated loop's ticks were over 1 s apart, so each began a new period of congestion, whose grace spares every request. Continuing the period (`0aa0bda`) alone ended the errors 7 to 8 s after the fault. A loop with workers would have shorter iterations. |
