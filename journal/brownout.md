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

## Where the extra CPU time went

At `ad580aa` no election and almost no suspension occurred, yet Java's CPU use rose from 54 to 71 cores during the fault, the hosts saturated, and clients opened up to 28,000 connections a second.
Sampling `/proc` by thread name, once a second on every host, settled it:

| Threads | Cores before the fault | During it |
|---|--:|--:|
| Event loops | 41 | 41 |
| Compiler | 3 | 14 |
| Collector | 5 | 11 |
| Handler workers | 0 | 3.4 |

A fault takes branches that compiled code has never seen, in 300 JVMs at once. We had guessed that, tried `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` (65,000 and 83,000 refusals against 130,000 and
82,000) and compiler threads at nice 15 (139,000 against 74,000), and discarded both on those counts. They are now defaults, at about 5% of the steady CPU time. Their own gain in the brownout
was never isolated; it is measured for [cold starts](hot-item-fan-out.md#the-first-write-of-a-process).

## The slow host meets its limit

The changes to [admission](admission-signals.md), the JVM options, and ticks that no longer visit every outstanding call landed together. The same code as in the last row above had failed
only 1.7% on faster machines, so the machines explain part of the gain.

| `7264f98`, three runs (the first a few commits earlier) | Failed requests |
|---|--:|
| Slow host | 1,256, 4,082, 1,429 |
| No majority for 4 s | 190,019, 192,992, 153,186 |

**One placement was far worse.** When `bundles`, `stock`, `store_db` and the leader shared the slow host, half of all requests failed, twice. Each hop of that chain delayed the leases again, and every
holder above it, so nearly the whole cluster, saw its lease lapse. A late service link is now suspended early, as a late store link is, and resumed with hysteresis. In the simulation of that placement, read p50 during the fault fell
from 379 and 618 ms to 145 and 183 ms, with no refusal and 0.2% timeouts. It was **not repeated on real machines**: `Placement` had changed, and put no chain on that host. The two bad runs also had the
counter that was not reset.

With a 4 s loss of the majority, leases lapse just as the shard returns, and 127,000 requests wait at once. In the simulation, refusing after 0.5 s instead of 2 s refused no more requests, but it has no cost
for connections; that was not tried on real machines.

## Full size

`8c433d3` held 400,000 requests/s on 400 machines for 235 s, through the [faults of the run](earlier-figures.md#full-size). `e747cd8` had collapsed at 330,000. The simulation had predicted
3.48 to 3.90 calls, 8.4 to 9.0 frames and 295,000 links; the run had 3.66, 8.64 and 296,444. It had predicted 80,000 failures for the slow leader's host, where the run had 188.

Read p99 is twice its target. At second 290, summed over the server hosts:

| Use | Cores |
|---|--:|
| Busy, of 1,600 | 957 |
| Event loops, running | 360 |
| Event loops, runnable without a core | 433 |
| Tunnel processes | 219 |
| Taken by the hypervisor | 43 |
| Compiler, collector | 14, 10 |

- No request waited for admission, and the loops' own queue delay was 0.2 ms at the 90th percentile of processes. The time is spent between processes.
- Each hop wakes a tunnel on both hosts and one of seven event loops that share four cores. A TCP round trip from an idle host to a server took a median of 4 ms under load, against 2 ms before.
- Read p50 was 18 ms at 116,000 requests/s and 50 ms at 400,000, while the handler runs per request halved. The generators were as busy as the servers, and their share of that rise was **not measured**.
- From second 290 to 300, 3,195 requests were refused with no injected fault, while five links were late. The cause was not traced.

Pulse Cache itself needs 410 cores, but the kernel and the tunnels need 555 more for 13 packets per request. On this network, 800 cores would therefore need fewer packets, not faster handlers.

Cold JVMs refused 48% of 2,700 requests/s in the first 5 s: a cold page makes 89 calls, and 75,000 links opened meanwhile.
