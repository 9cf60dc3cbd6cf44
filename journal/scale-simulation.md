# Simulating the real runtime at full size

## Problem

A run on 400 machines costs too much to try one idea at a time, and the [earlier estimate](routing-subset-size.md) ran only routers and
managers. It predicted 232,000 links where there were 499,000, and knew nothing of invalidation frames, retries or admission.

## Design

Queues, hosts and Raft messages were [added later](collapse-simulation.md).

The loop, the transport, the handlers' carrier and the replicated log became interfaces. Nodes run unchanged on in-memory versions.

- **Parallel and deterministic.** No message arrives within one latency of being sent, so all processes run that window in parallel.
  Events are ordered by time, sender and sequence number. A test requires equal reports from one and three threads, under faults. Three
  `HashSet`s of objects without `hashCode` became linked sets for that.
- **Handlers** are the production virtual threads, with the simulated loop as their scheduler.
- **Raft is a model,** because MicroRaft has its own timers and disk. Its frames are not link frames, so they were never in the figures.

## Memory: the full run does not fit

An exact run at scale 0.1 ends with 31 million entries and results, in 8 GiB. Scale 1 would need ten times that, and three hours of CPU.

| Option | Outcome |
|---|---|
| Stop early | 24 GiB ends at about second 60, at 6 calls per request. That is not warm. |
| A tenth of the shops on all instances | Not built. 50 shops reach 50 of 200 instances, and a product's price change invalidates a tenth as much per request. Links and leases would need a second, cold run. |
| Smaller budgets | Not built. Evictions would be measured instead of the mesh. |
| **Merge neighboring keys, and shorten the schedule equally** | Chosen. Shops, instances and rates stay, so one run gives links, leases and calls. |

The workload's Zipf density keeps its shape when its size and offset are scaled together. `zipf_index` does not: with 13 instead of 16
octaves its tail was 23% heavier in the first version. It is now drawn over the original keys and then divided.

| Scale 0.1, seconds 120 to 180 | Handler runs | Calls | Frames | Links | CPU time |
|---|--:|--:|--:|--:|--:|
| Exact | 2.47 | 3.09 | 8.02 | 6,323 | 20 min with the checker |
| Key share 0.1, first version | 2.43 | 3.25 | 8.80 | 6,041 | about 2 min |
| Key share 0.1 | 2.37 | 3.17 | 8.27 | 6,035 | the same |

## Calibration

The runtime of commit `527bc16`, before any change to routing or leases, with the key merging of `d936834`, against the runs of `1cdd00b` on real machines. Scale 1 used
that run's ramp, 100 shards, a subset of 256 and 4 s leases, with a key share of 0.1. Each cell is simulated / measured.

| | Links | Handler runs | Calls | Frames | Socket writes |
|---|--:|--:|--:|--:|--:|
| Scale 0.1, exact, 40,000/s, second 175 | 6,320 / 7,300 | 2.3 / 2.3 | 2.8 / 2.7 | 7.6 / 7.4 | 7.3 / 6.8 |
| Scale 1, 150,000/s / 155,000/s | 312,000 / 436,000 | 5.1 / 4.4 | 8.1 / 7.1 | 22 / 19 | 20 / 17 |
| Scale 1, 275,000/s | 345,000 / 499,000 | 3.2 / 3.8 | 4.8 / 5.3 | 13.8 / 16 | 13.1 / 13 |
| Scale 1, idle | 345,000 / 523,000 | | | 509,000/s / 490,000/s | |

Calls and frames are within 6% when warm at scale 0.1, 14 to 17% high at 155,000/s and 10 to 14% low at 275,000/s, where a quarter of
the real requests failed. The first version of the merging was 27% high at 155,000/s. Links at scale 1
are 30% low. A tenth of the requests reach fewer instances with the rare writes: a gateway sends 16 price changes instead of 160 to 179
instances. By calculation that and the stock picks are 90,000 links. The real run also failed over, which opens links. Neither kind holds a
lease, which agrees with the idle frames.

Not reproduced: the real run's errors, which came from the packet limit of its hosts. The simulation reports writes per host instead
(median 9,800/s, busiest 39,000/s at 365,000 requests/s; the real hosts had 10,000 and 24,000 packets/s at 185,000).

Time constants are not shortened. Whatever learns from a count of requests, or ends after seconds of idleness, lags ten times further behind the
schedule than it would in reality.

All CPU times are from a shared machine, and rough.
