# Hot-item fan-out: grants, key versions, and the hybrid

One price has 60,000 cached dependents at each of four levels, and its change must be acknowledged in 20 ms. All figures are
from `hot-item.yaml` on a quiet 32-core machine, in alternating runs of two commits, three runs each, unless stated otherwise.

| Design | Commit | Hot write p50, ms | Maximum, ms | Server CPU, µs per request |
|---|---|--:|--:|--:|
| One invalidation per grant | `3b53a98` | 77, 92, 88 | 112, 110, 105 | 426, 392, 373 |
| Key versions | `7e113e2` | 11, 11, 21 | 78, 25, 67 | 397, 378, 375 |
| Per grant, reclamation postponed during a fan-out | `787df7a` | 77, 70, 68 | 92, 98, 84 | 430, 407, 399 |
| Per grant with guards (chosen) | `7b9d87c` | 17, 23, 16 | 24, 33, 31 | 418, 417, 402 |

## Per grant: the estimate was wrong by a factor of 20

The plan was primitive arrays, delta-coded ids and pipelined slices, at an estimated 50 ns per dependent. An in-memory loop took
270 to 530 ns for two levels, and in the cluster it was about 1 µs per level (timed inside the processes on an 8-core machine, C1
only). This path runs for a few milliseconds once every ten seconds. Its data is cold and its code is the last that the JIT
compiles. Meanwhile the first invalidated entries are already missing, and their refill competes for the same event loop.

Software prefetching, in which a batch of 256 ids follows each of the five dependent loads together, showed no gain. The 8-core
machines on which it ran were saturated by compiler threads and varied by a factor of three, so that is weak evidence. It was
dropped because even a fourfold gain would only just have met the target, and 600,000 dependents would cost ten times as much.

## Key versions

Each response carries the hashes of all store keys beneath it, an invalidation names the key once per link, and a hit checks
every key. It was built without fault handling, only to measure, and `571683d` removes it. It is eight times faster here. Its
costs grow with the number of keys beneath a response, and fall on every response, hot or not:

- A report over 200 rows adds 1,600 bytes to a 64-byte body, and 200 loads to each hit, at every level above it.
- Every manager needs a record of every key beneath it, and nothing tells it when a holder has forgotten one.
- Acknowledgements by key deadlock when services call each other in a cycle, unless keys are also indexed by height.
- Early cutoff is impossible, because levels no longer depend on each other's outputs.

On the storefront it lost. `pullwick-peak.yaml --scale 0.002 --min-instances 1 --rate-factor 6` offered 4,800 requests/s to six
saturated cores (C1 only). Three of six alternating runs left no report, so there are two runs and one:

| | Achieved/s | Handler runs per request | Server CPU, µs per request |
|---|--:|--:|--:|
| Per grant, with early cutoff | 4,504 and 4,294 | 2.07 and 2.05 | 1,197 and 1,268 |
| Key versions | 3,372 | 2.72 | 1,621 |

Much of that gap is the lost early cutoff, and overload widens it.

## Guards

Key versions win only where one entry has very many dependents, and a manager can see that locally. So the idea is applied there
alone: from 512 dependents, an entry gets one synthetic result, and later dependents check that result on each hit (R15).

The first sketch had tags with their own invalidation frames, timeouts and version table, which would have needed a second
correctness argument. The step that made it small was to treat the tag as an ordinary result with ordinary grants, and to treat
consuming a guarded response as consuming its guard too. Leases, timeouts, eviction and draining then apply unchanged, and the
next level builds its own guards by the same local rule. It added about 200 lines and one frame.

The price is garbage. Guarded responses stay in memory until they are replaced or evicted: the peak of one manager rose from 14 to
50 MiB of bookkeeping and from 37 to 99 MiB of bodies, within its budgets. A background sweep would bring back the CPU burst that
guards remove, so there is none. What remains of the write's time includes the 512 unguarded dependents per hot entry and instance.

When a holder evicts a guard, responses that name it go unsaved on that link until its `RELEASE` is sent, for up to a second.

## 600,000 dependents

Guards should make this case cost the same, but it took 459 and 688 ms on six nearly saturated cores. Those runs also peaked at a
million revoked results a second, so something revoked dependents one by one. A link that went late under CPU starvation would do
that (R9), but the cause was not traced.

## Traced: it is not the fan-out

In the simulation the write with 600,000 dependents revokes about 8,000 results, so the guards work. On a quiet 32-core machine (`5d8aef6`, one run) it took 137 ms,
with 17,900 results revoked in that second and a longest collector pause of 20 ms. Busy cores rose from 2 to 15 in the same second, as every read began to miss. It was also
each process's first invalidation, and the first write of `dependency-overflow.yaml` shows the same cost of cold code: 75, 47, 35 and 28 ms, then about 15.
Exercising the invalidation path at start-up is the next thing to try.

## The first write of a process

With class loading and deoptimization logged, a process's first write loaded about 40 classes, mostly lambdas, and hit about as many uncommon traps. The levels do this one after another.
`dependency-overflow.yaml` on six server cores of an 8-core machine, and a cold start of `hotel-reservation.yaml` on five with a ramp to 10,000 requests/s. One run per figure:

| Option | First write, ms | Second | Cold start: refused from second 10 to 25 |
|---|--:|--:|--:|
| None | 153 | 98 | 0 to 5% |
| A private shard and client run 384 writes and 3,000 reads in the background, from the start | 93 | 29 | 4 to 57% |
| The same after 10 s (`55f36c8`) | | | 34 to 53% |
| No uncommon traps (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | 75 | 30 | 0 |
| No traps, and 8 such writes in the background | 48 | 24 | 0 *; read p50 5 to 18 ms |
| **No traps, and 8 such writes before the instance listens** | 74, 107, 74 | 36, 30, 65 | 0 *; read p50 2 to 7 ms |

\* Admission had changed by then.

Compiling the write path in advance, which works for [three replicas](leader-warm-up.md), is too expensive in every instance. We first blamed that cold start on a collector that was being tried in the same run.

The short warm-up leaves only a few classes of the product to load, but **its gain in latency is within the noise of these runs**. It runs before the instance listens, so that it takes nothing from the first requests, and
lengthens the start by 1 to 4 s. A first write of 74 ms then took 17 ms to reach the leader, 35 ms more until the proposal, and 13 ms back. The replicas' own warm-up ran during the first two writes, and the loop of `reports` is
80% busy. On four cores of a loaded machine, where it is 85 to 95% busy, a first write after that warm-up took 57 and 79 ms, and later ones 24 to 81 ms; with traps, 106 and 37 to 68 ms.

**The price of having no traps** is about 5% of steady CPU time: 3.1 and 6.6% between paired instances of `hotel-reservation`, and 5% [on 45 machines](brownout.md), where it did not help against a slow host. The limit also disables
the intrinsic that allocates a capturing lambda. In return, read p99 around the first writes fell from 56 to 8 ms, and the compilers used 17% less CPU time in the cold start. This is a close decision, made for cold starts.

## 600,000 dependents on seven cores

Two runs took 234 and 209 ms for the first change, and 187 and 91 ms for the second. In the later run, a throw-away build logged each frame. Times are in ms since the barrier began:

| | First change | Second |
|---|--:|--:|
| Probes have reached `promotions`, four levels up | 11 | 4 |
| Every gateway has an invalidation | 21 | 9 |
| The gateways have the last of them, about 1,800 grants in all | 137 | 22 |
| The leader has its acknowledgement | 164 | 61 |
| Before and after the barrier | 45 | 30 |

So the work does not depend on the 600,000, and the way up takes about 20 ms. The way down takes twice as long, because by then 12,000 misses a second need five of the seven cores. In the first change, one `cart_view` also
read no acknowledgement for 90 ms, in a second with a collector pause of 38 ms, and the probes timed out. Neither run had 24 cores.

**A wrong guess that found a fault.** The first run peaked at 780,000 revocations a second, so we suspected that the hot price had no guard. A result's four guards did go to the hot inputs that it read last, and a test revoked 929 results
where 9 suffice. They now go to those with the most dependents (`a1ce2a3`). But the peak came 36 s after the write, probably from gateways that stopped saving and revoked their unused results.

After that change, 8 of a million simulator seeds exceeded a dependency budget by a few bytes. A save reserved one edge for each new guard, but the guard of a guarded entry has up to five. It now reserves five.
