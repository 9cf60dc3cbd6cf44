# The brownout on 45 machines

## Problem

`brownout-at-peak.yaml` at 80,000 requests/s is the cheapest real reproduction of the [collapse](collapse-simulation.md). On `e747cd8`, one slow host failed 1.5 million requests over 40 s, and
a shard without a majority for 4 s failed 1.17 million, with 0.7% still failing after 50 s. The goal for the slow host is about 10,000.

## Runs

Each row adds to the one above, and ran on other machines. The first two runs were not checked.

| Change | Slow host: failed | No majority: failed | Limit of that run |
|---|--:|--:|---|
| [Admission](overload.md), [batching](write-batching.md), lapsing leases | 790,000 in 13 s | 653,000 in 10 s | Every hit lapsed, and recomputation made service links late. |
| [Suspension](keeping-results.md), [election policy](elections-under-congestion.md) | 436,000 | 335,000 | The new leader needed over 3 s for its keys. |
| 4 s leases, a warm-up of the leader's code | 538,000 | 191,000 | The new leader needed 9 s. |
| A delayed leader keeps its term (`2f40740`), three runs | 132,000, 77,000, 95,000 | 286,000, 389,000, 349,000 | Below |
| `ad580aa` | 157,000 | 234,000 | The same |

**Wrong guess: the successor was slow because its code was cold.** After the warm-up it was slower. Its host, with two gateways, was already 80% busy. Over its lifetime, its event loop
waited for a core 2.4 times as long as it ran, and the compiler used as much CPU time as the loop. `Placement` reserves nothing for a follower that becomes a leader. On such hosts a failover costs
more than a slow leader, so a leader now stays while its leases do not lapse. A leader's crash at this rate was not run, and probably still costs about as much as the third row.

## What remains

No election and almost no suspension occur now, and for 4 s few requests fail. But each request that needs the slow shard takes up to 3 s. At the same rate of calls:

- Java's CPU use rises from 54 to 71 cores, and the hosts saturate.
- Clients open 3,000 to 28,000 connections a second, because each waiting request occupies one.
- Gateways' limits rise from 110 to 500, since the slow host is ignored, and 20,000 to 60,000 requests still wait.

Which threads take the extra 17 cores is **not measured**. Candidates are the new connections, the collector, and the loops over every outstanding call in each tick of `Connection` and `DeadlineList`.

**Wrong guess: deoptimization.** A fault takes branches that compiled code has never seen, in 300 JVMs at once. These runs used the machines of the three runs above, and were stopped after the
fault, unchecked. Cells are refusals from second 160 to 175.

| JVM options | Before | With them |
|---|--:|--:|
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 130,000, 82,000 | 65,000, 83,000 |
| Also compiler threads at nice 15 | 74,000 | 139,000 |

CPU use still rose to about 70 cores, and was 5% higher without a fault. Neither was kept then; the first returned for [cold starts](hot-item-fan-out.md#the-first-write-of-a-process).

With a 4 s loss of the majority, leases lapse just as the shard returns, and 127,000 requests wait at once. Refusing sooner would spare the hosts those connections. In the simulation, 0.5 s
instead of 2 s refused no more requests, but it has no cost for connections; it was not tried on real machines.

## Regressions

- On one machine at twice the capacity, read p50 is 2 to 4 s where `1cdd00b` has 0.1 s, and the generator falls behind. The standing-delay threshold of 10 ms, chosen for the tunnelled
  network, is the first suspect, and the generator's new connections the second.
- A cold start at 9,000 requests/s on six cores refused 21,000 and 28,000 requests; `e747cd8`, which admitted 1,024 per gateway regardless, failed 390 in one run.
