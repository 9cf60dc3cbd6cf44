# The CPU time of a request in lightly loaded JVMs

## Problem

On 45 four-core machines at 36,000 requests/s, the JVMs took 1,745 µs per storefront request, against [a limit of 220](holiday-full-size.md). This entry covers the handlers, the codec, the checks, the JVM's options and
the background threads. **The changes below save about a tenth. Halving the time is not possible here.** The profile of 98 processes is flat:

| Part | % | Part | % |
|---|--:|---|--:|
| Polling, reading and writing sockets | 23 | Compilers | 5.5 |
| The default codec | 10 | Determinism checks | 3.2 |
| The log's writes and syncs | 7.5 | Collector | 1.8 |
| The handlers' configured work | 7.4 | Ticks | 1.6 |

No Java method has more than 0.6%. The frequent leaves are the first loads of an object or of a class's method table, so the likely cause is that each wake-up finds cold processor caches. The machines have no counters to confirm it.
A service that gets almost no requests still used 15% of the mean process's time.

## Method

The holiday storefront was merged by depth into seven services with one instance each, and three replicas, at 600 requests/s. Two such clusters ran at the same time on the same five or six cores, with the same seed and without core sharing.
CPU time is per thread, from `/proc`. Other work saturated the machine, so only the two halves of one pair can be compared. Pairs whose options had no effect agreed within 1%. A *fault* pauses the leader for 8 s and one service for 3 s.
Every reply was checked, with no violation; the run in which JVMs crashed is under "No gain". **Each row is one pair unless it says otherwise.**

## The cost of the latest fixes

`e8ea117e` used 350 CPU-seconds for a whole run and `6b072c2a` 347. They saved 93.8% and 93.7% of the calls with cold caches, and `e8ea117e` 96.6% with one shop.

The checks of write handlers did change the benchmark. Its put steps read an array and a log of the checker, which were violations, so a later failure became an unknown outcome. Both are now declared.

## Changes to the code

Together, the event loops used 3.7% less. Shares are of all samples, before and after.

| Change | % | Why it is as safe |
|---|--:|---|
| A slice is timed by the CPU clock only while the mean *elapsed* time is above 0.5 ms. One wait for a core used to start 16 such measurements. | 0.6 → 0.1; 1.3 before on the 45 machines | The elapsed time bounds the active time. A handler that becomes 3 ms long is recognized about five slices later, and the watchdog is unchanged. |
| A poll of the class path takes two system calls per jar. It had resolved each path twice. | 0.7 → 0.2 | It reads the same attributes, still at least once a second. |
| All mappers take the most recently used buffers. Jackson's pool is a FIFO queue. | 1.2 → 0.5 | A buffer has one owner, by an atomic exchange. |
| A violation compiles no pattern, and an allocation hook knows its own class. | 2.9 → 2.6 | Both are functions of a class. |

## Compiler thresholds

On crowded hosts, [all thresholds were a quarter of their defaults](jvm-settings.md#compiler). So C2 compiled whatever had run 1,250 times, such as start-up code and, after five minutes, each poll that runs four times a second.

| C2's threshold, calls | Against | C2, whole run | Warm loops |
|---|---|--:|--:|
| **5,000, the JVM's default** | 1,250 | -17% | -1%; -4% with the compilers |
| 7,500 | 1,250 | -22% | -4% |
| 30,000 | 7,500 | -22% | +16% |

With the default, the compilers also used 22% less in the 30 s after a fault.

## Speculation

A first leader change on the 45 machines raised the compilers from 2 to 24 cores for 10 s. [`-XX:-C1ProfileBranches`](default-codec-goodput.md#compiler-options) was meant to prevent that, but **it hardly did**.
The interpreter profiles branches too, whenever C1 is late and after each deoptimization. So C2 still omitted branches, from samples of about 50 calls.

| Options | Warm loops | Methods discarded by a fault, in ten JVMs | Compilers after it |
|---|--:|--:|--:|
| No branch profiles in C1, as before | | 492, 493, 582 | |
| And none in the interpreter | +6% | 238 | -20% |
| And a trap limit of 1 instead | Not compared | 452 | Not compared |
| Branch profiles, default limits (two pairs) | -6% | 771 | +9%; -8% with the new thresholds |
| **Branch profiles, trap limit 1** (two pairs) | -5%; 0% in a pair that was still warming | 558 | -8%, -5% |
| Branch profiles, trap limit 0 (two pairs) | +4 to +6% | 28 | -30%, -55% |

With the default limits, the loops used up to 12% more in the 12 s after the fault. With a limit of 1 they did not. A limit of 0 turns each capturing lambda's allocation into a call into the JVM, which was 4% of the profile.
Even it leaves much of the work: about 1,200 methods reach C2 for the first time in the 30 s after a fault. The chosen row failed fewer requests than the first in both pairs (4 and 9% against 15 and 14%), but the
machine was overloaded, and other pairs' latencies at the fault differed as much without a cause. **Hosts with a core per process, which keep the default inlining, were not measured.** A pair of `hotel-reservation` was too overloaded to show anything.

## All changes together

Against `e8ea117e`, in the last 40 of 200 s, a request took 1,805 µs instead of 2,053 (-12%). In a second pair, which the machine's load kept from warming up, it took 2,093 instead of 2,635. The whole runs used 6% less CPU time in both.
No third pair was run, and no goodput.

## No gain

| Option | Result |
|---|---|
| Branch profiles with the JVM's default inlining | Loops -12% against no profiles, but C2 used twice the time, and was still busy after two minutes |
| Inlining halfway to the defaults, with branch profiles | Loops -1%, C2 +56% |
| No loop optimizations, AVX2 and no relocation of the start-up cache, together | Loops 0%, C2 -6% |
| Two collector threads, other allocation prefetching and C1's default thresholds, together | 0% |
| No second tier while C2 has a queue (`Tier3DelayOn`) | C1 -15%, C2 +9%, in all 0% |
| `-XX:-DoJVMTIVirtualThreadTransitions` | **Harmful.** Results missed because a class of the application was not instrumented, probably as the agent did not see it load. With a profiler attached, four JVMs crashed. |

## What remains

| Work | % | Why it was not built |
|---|--:|---|
| A gateway encodes a page that missed, only to compare it with its callee's bytes | 1.9 | It needs the callee's type fingerprint in each response. |
| Jackson's fast writer of doubles | 0.3 | Version 3.3 has a new algorithm, and stored rows must keep their bytes. |
| Query parameters reach a record's constructor through a new spreading handle | 0.3 | Blackbird has not been tested with the strict mapper's checks. |
| Ticks of an idle instance, with their wake-ups | About 3 | Leases, deadlines and queue delays all assume one every 20 ms. |

## One quiet machine

`6b072c2a` and `8187e0a4`, which also has the changes to the protocol and admission, alternated three times on 24 server cores. Each workload held two fixed rates for 10 to 14 s, so **these are no goodput searches.** No run had a violation. Cells list the three runs.

| Workload, requests/s | CPU per request, µs: before | After | Read p99, ms: before | After |
|---|---|---|---|---|
| Storefront, 24,000 | 815, 837, 895 | 758, 701, 711 | 37, 44, 184 | 27, 22, 26 |
| Storefront, 29,000 | 689, 696, 712 | 649, 597, 612 | 75, 39, 81 | 29, 24, 28 |
| `social-feed`, 15,250 | 910, 890, 951 | 897, 873, 817 | 13, 13, 13 | 14, 14, 12 |
| `social-feed`, 21,000 | 760, 710, 704 | 675, 640, 653 | 37, 29, 26 | 28, 22, 22 |
| `hotel-reservation`, 10,000 | 571, 556, 582 | 632, 542, 549 | 7, 7, 7 | 10, 8, 7 |
| `hotel-reservation`, 14,000 | 402, 395, 412 | 428, 371, 375 | 14, 12, 14 | 26, 11, 13 |

The storefront saved 97% of its calls. Its warm-up of 90 s overloaded both builds, so its periods may include a recovery. Only one period had errors: 2% in the third run of the release at 24,000.
