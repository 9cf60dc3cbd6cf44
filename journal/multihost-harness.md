# A harness for a run that can be made only once

## Problem

A run on 400 machines costs about 400 core-hours, and the harness had spoiled or nearly lost the earlier ones ([scaling](scaling.md)):

- Three machines could not reach the others, although every process was ready.
- The figures were written after the check, which ran out of memory at 47 million replies under the generator's collector (ZGC).
- One coordinator sampled 2,800 processes a second and fell behind. Nothing showed until the end.
- Placement balanced process counts. The busiest hosts sent 2.4 times the median, and most held an `auth` instance.
- Faults had to be timed by separate commands from outside.

## One resident command per host

| Option | Outcome |
|---|---|
| Keep `launch`, and let the coordinator probe, sample and inject through each process's admin address | Not built. A process cannot resume or restart itself, host counters would need one process chosen per host, and sampling had already failed this way. |
| An agent that executes the coordinator's commands | Not built. A congested or cut connection would delay a fault, or leave a machine paused. It would also be a remote-control port. |
| `serve`: each host reads the plan, keeps the coordinator's time, and acts on its own | Chosen. The coordinator receives 400 requests a second instead of sending 2,800. Samples are taken locally and queued, so congestion delays them but loses none. |

The price is that hosts must agree on who leads without talking. Each host with a replica asks a second before the fault; asking at the
fault's time would let a late host kill the successor too.

Connectivity is tested before any server starts, so a bad machine costs 20 s and the plan can be made again without it. The admin server's
limit of 256 connections would have stopped the first run with more hosts than that; it was found by reading. With 430 clients and 2,800
samples a second in one JVM on three shared cores, every 5 s interval was complete when it was printed.

## Placement

The load of a service depends on hit rates, which depend on the number of callers: `auth` is called by every gateway and almost never hits there.

| Option | Outcome |
|---|---|
| Count calls without a cache | Not built. It would rank the leaf services highest, whose calls are nearly all saved. |
| Use an earlier run's measurements | Not built. Hit rates at a smaller scale differ, and the first run would have none. |
| Run a sample through ideal caches, at a small scale but with the full instance counts | Chosen. It takes about 10 s. It gives `auth` 0.84 calls per request; the full-size run had measured 0.69. |

The first version (1d15fea) placed heavy instances first, and filled the remaining capacity in the order of key ranges to keep callers near their
callees. Routing then stopped following that order ([key ranges](key-ranges.md)), so it is now plain greedy: heaviest first, least loaded host. At full
size, one `auth` instance alone has 1.6 times the median host's estimated traffic, so no placement can do better than that; only more `auth`
instances, or fewer calls to it, can.

## Rehearsal

Six 4-core servers, two generators and a coordinator; virtual machines with a tunnelled network. `pullwick-full-size.yaml` at scale 0.01 with one
instance of most services, commit 1d15fea, one run. A partition of one host from two others was named before any server started. The run then
checked all 1,127,319 replies, and the busiest host sent 1.16 times the median's packets. The killed leader and the paused machine failed 23% and 25%
of the requests in their 30 s, which is the product's state at that commit, on a cluster where one machine is a sixth of everything.

## Affinity

The generator implements nginx's consistent hash exactly, and a test compares the two on real requests. A simpler hash would have hidden the ring's
imbalance, which is part of the result. Envoy's configuration could not be run: neither Debian nor conda-forge had it.

On the rehearsal's machines (`pullwick-peak.yaml`, 4,020 requests/s, five gateways, commit 00aa44a, one run each):

| Balancer | Read p50 / p99 | Remote calls | Frames | Packets | CPU per request | Busiest / median host's packets |
|---|--:|--:|--:|--:|--:|--:|
| Random | 5.7 / 35 ms | 2.59 | 6.32 | 8.71 | 1,174 µs | 1.10 |
| Affinity | 3.8 / 36 ms | 2.50 | 5.99 | 8.23 | 1,200 µs | 1.09 |

The gain is small because a random balancer over five gateways already returns a user to a warm one often. It says nothing about 455.
