# A failover without suspensions

## Problem

On 45 machines, the pause of a zone made the survivors resume 6 million results, and their hosts were saturated for 20 s. The simulation had shown no such cost: it charged no CPU time for `SUSPEND` and `RESUME`, and its merged keys made the caches
a tenth as large per core.

A throw-away program measured each phase with the production classes, in a JVM that had never run it. A holder had 50,000 entries of the failed shard, and its caller 100,000 results.

| Work | CPU time, ms | Processes that do it in a zone's loss on those machines |
|---|--:|--:|
| The new leader answers 400,000 reclaims | 256 | 2 |
| A holder suspends | 125 | about 25 |
| It reclaims and resumes | 124 | about 25 |
| Its caller suspends, and resumes | 161, 137 | about 150 |

So the walks above the holders take most of the CPU time, on the hosts that the new leaders need. And they preserve few hits: in that program, 98% of the caller's results were suspended, because each had ten inputs and a third of those had failed.

## Choice

A holder whose late store links have 4,096 entries or more keeps them in R5's minimum for up to 3 s. Every lease above it lapses, reads wait (R23), and the end of the failover costs one `LEASE` per link. No safety rule changes: the Spin models already let
leases lapse for any time.

| Option | Verdict |
|---|---|
| Always suspend | The walks above |
| Always lapse | One late link of one instance would stop the hits of a whole zone. The run had 25 late links a second without any fault. |
| Lapse from a share of the holder's entries | A small cluster with two shards would lose the hits of both, although its suspension costs nothing. |
| **Lapse from a number of entries, unless no other shard answers either** | Chosen. A holder that reaches no shard is probably the failed part itself. |

[Lapsing lost before](keeping-results.md#what-failed), because reads then computed their results again, and service links above the lapse were suspended. Three further changes prevent that:

- Reads keep waiting for a link timeout after an outage, because the lease follows the announcement of its end.
- While an outage is announced on a service link, only its height 0 makes the link's suspension due. One late renewal used to suspend all its entries at once, because the other heights had already lapsed.
- A lapse stops the rounds, so links are renewed by timeout, 80 ms apart from being late. That timeout is now checked at every tick during an outage.

## Measurements

The simulation has `--zones 3 --scale 0.01 --key-share 0.2 --shards 6 --hosts 15`, and one seed. To stand for large caches, suspended, resumed and reclaimed keys cost ten times the model's 3 µs, and the lapse starts from 100 entries.

| A zone pauses | Suspension | Lapse |
|---|--:|--:|
| Failed requests in 18 s | 3.4% | 0 |
| Lost checkout-seconds | 1.7 | 1.2 |
| Seconds with a read p50 above 100 ms | 2 | 2 |
| Read p50 in the worst second, ms | 1,802 | 1,196 |

A chain of five services over one shard with 60,000 cached keys ran with the model's own costs, exact keys and the default threshold. "After" also has the [cheaper reclaims](bulk-reclaim.md), which the model does not reward. Cells are the read p99 of the worst second, and
the seconds with a read p50 above 100 ms.

| Fault of the leader | Before | After |
|---|--:|--:|
| A pause, with a cold successor | 2,392 ms, 2 | 2,277 ms, 1 |
| A second pause | 639 ms, 0 | 643 ms, 0 |
| A crash | 3,703 ms, 2 | 713 ms, 0 |

**With idle cores it gains nothing.** The same chain ran once per build on real processes, with 240,000 keys, six cores and about two of them busy. The slowest write after two pauses and a crash took 1,163, 979 and 457 ms before, and 1,253, 946 and 436 ms after.
Read p99 in the worst second was 676, 514 and 88 ms before, and 815, 573 and 74 ms after. A suspension lets the results resume one by one, and a lapse ends only with the last key. No reply was stale. The change is for saturated hosts, and was not measured on any.

**A tenth of the holiday peak** (45 hosts, 60,000 requests/s, `--key-share 0.1`, the threshold scaled to 410 entries) lost a zone by a crash with no failed request and 0.66 lost checkout-seconds, and suspended 4,600 results. An earlier commit failed 22 to 73% of the requests for 12 s,
and suspended 540,000. That commit also lacks the new admission control and the changes for failed zones, and no run separates them. The simulation does not scale the threshold with `--key-share`, so merged caches are suspended where real ones would lapse.

**It may cost errors when a leader's host is slow.** `brownout-at-peak.yaml` allows 1% in that window, and ran at the small scale of [short leases](short-leases.md#measurements), where three holders just exceed the threshold and the hosts' packet rate is the limit.
With the default seed, three builds with the lapse failed 2.8, 4.6 and 1.0%, and two without it less than 0.03%. With three other seeds, neither variant failed more than 0.01%. The failures are refusals while the new leader's host has a packet queue of
100 to 160 ms, which it has in both variants. A threshold of 16,384 would avoid the lapse there. It was not chosen, because the services with a row per product would then suspend in a zone's loss, and most pages depend on them.
