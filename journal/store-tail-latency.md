# Stalls and overload at a store leader

All runs used a 32-core machine that other work overloaded (load average 33 to 188). The variants in one comparison ran at
the same time, so that they saw the same noise, except for `write-hot-key`, whose runs were consecutive.

## Writes that waited for a heartbeat

All writes of a shard stalled for 40 to 120 ms every few seconds. MicroRaft allows one outstanding request per follower, and
sends the next only if the response advanced the match index. The empty request of a leadership check does not, so an entry
proposed during a check waited for the next heartbeat. Entries are sequential, so no later entry could trigger the send.
[roofline.md](roofline.md) has the search; `7ea86ae` is the fix. Write latency with that change alone, in ms:

| Workload | | p50 | p99 | Maximum |
|---|---|---|---|---|
| `benchmarks/lone-writes.yaml` | Before | 2.9 / 3.1 / 2.8 | 28.9 / 74.2 / 26.6 | 110 / 120 / 109 |
| | After | 2.8 / 3.0 / 2.8 | 6.6 / 11.1 / 7.8 | 18 / 87 / 36 |
| `workloads/write-hot-key.yaml` | Before | 4.8 | 90 | 191 |
| | After | 4.7 | 35 | 155 |

The second workload still missed its 25 ms. The generator's own send delay had a p99 of 13 ms in that run; the rest was not
traced. The regression test fails without the fix.

A failed reproduction: a closed loop of one check and one proposal had a p99 of only 4.7 ms without the fix. The stall needs
both followers to be idle when the check starts, and in a closed loop one is presumably still behind.

## A backlog of reads

After a power loss of all replicas, a cluster needed 4 to 10 s from its leaders' return to full goodput. Its logs were lost, so
the cause in that run is unknown. `benchmarks/store-restart.yaml` builds a severe case on purpose: all replicas restart,
and the misses then exceed the leader's capacity about tenfold, because its initial values are expensive.

A probe in the leader showed loop iterations of up to 2 s, since reads were evaluated as they came off the sockets. That exceeds
the election timeout. Leadership changed repeatedly, each change dropped the caches, and the overload sustained itself.
The standing delay mostly read 0 to 10 ms: it is a minimum over samples, and a short iteration between two long ones resets it.

Successful requests per second, of 4,000 offered. The replicas are killed at 35 s and started at 41 s.

| Variant | At 50 s | At 59 s | At 69 s | Outcome |
|---|---|---|---|---|
| Evaluate on arrival | 0 / 0 / 0 | 1 / 0 / 0 | 93 / 0 / 0 | |
| Shed on arrival above a standing delay of 500 ms | 0 | 0 | | Rejected: the signal misses the backlog |
| The same above 100 ms | 0 | 0 | | Rejected |
| Queue, 5 ms per iteration, age reported as congestion, shed at 5 s | 180 | 1,490 | 3,926 | Most of the gain; slowest read 5.0 s |
| The same, shed at 500 ms | 460 | 2,052 | 3,926 | Slowest read 2.2 s; the threshold that services use |
| The same, shed at 100 ms | 397 | 1,737 | 3,926 | No more goodput; it would fail short bursts |
| **Shed at 500 ms, only while congested** (`423c8a4`) | 598 / 790 / 0 | 2,161 / 1,211 / 395 | 3,926 / 1,700 / 1,418 | Chosen: a pause alone fails no read |

The first and last rows are three pairs; the machine's load rose steeply during the second and third. The other rows are single
runs of throw-away builds. 3,926 is all that was offered in that second.

With constant initial values the leader was not saturated for long, and the queue gained little: full goodput returned
at 50 / 48 s with it and at 51 / 51 s without. A read now costs two small allocations and two clock reads more.

Not solved: while entry services throttle, they also refuse requests that would have hit one level down, and a single read
that runs for a second still blocks the loop.
