# The CPU time of a miss

## Problem

On [45 machines](holiday-tenth.md), a request took 1,140 to 1,900 µs, of which Jackson had 13%, the determinism checks 11%, the compilers 9% and the collector 6%. A zone's loss makes the caches colder, so misses matter most.

## Method

The storefront was merged by depth into seven services with one instance each, and three replicas. The *cold* variant has 15 shops, 80,000 products and 30,000 users at 1,000 requests/s, so a request makes 9.7 handler runs and
13 remote calls. The *warm* one has one shop and 2,000 users at 3,000 requests/s, with 2.2 runs and 1.9 calls. Both builds ran at the same time, on five cores each of a virtual machine whose other cores were busy, and swapped
cores between runs. Core sharing was off. CPU time is that of seconds 95 to 135, and shares are from async-profiler. Every reply was checked, with no violation and no error.

## Result

`b68f3ab2` before, and with both changes below after. **They save about 3%.** The rest of the profile is flat.

| | Cold 1 | Cold 2 | Cold 3 | Warm |
|---|--:|--:|--:|--:|
| CPU per request, µs | 2,177 → 2,090 | 2,154 → 2,095 | 2,267 → 2,200 | 732 → 720 |
| Determinism checks, % | 5.6 → 3.7 | 5.5 → 3.6 | 5.3 → 3.5 | 5.3 → 3.0 |
| Concurrent refinement, % | 1.5 → 0.2 | 1.6 → 0.2 | 1.7 → 0.4 | 0.7 → 0.3 |
| The collector's pauses, % | 2.9 → 3.5 | 3.4 → 3.4 | 3.0 → 3.1 | 1.7 → 1.8 |
| Longest pause, ms | 27 → 31 | 22 → 30 | 28 → 26 | 23 → 23 |
| Read p99, ms | 26 → 23 | 21 → 23 | 29 → 35 | 10.4 → 10.6 |

The two changes were not run apart, but the rows of their shares separate them.

## Determinism checks

**Nearly half of the 11% was no cost.** The benchmark's handlers spin on `System.nanoTime` for their stated CPU time. That is a trusted call, whose hook took 4 to 5% of all samples here, inside a loop that ends by the clock.
The rest had three causes.

| Cause | Change | Why it is as safe |
|---|---|---|
| Only a member on the allowlist lost its hook. A trusted one looked up the thread's run in each call, because a JVM may have several policies. | While a JVM has one policy, what that policy trusts is linked to an empty method behind a `SwitchPoint`. | The constructor of a second policy restores the hooks before it can have a run. `SolePolicyTest` shows that for compiled code. |
| The hook of a shared final field read the value by reflection. | The instruction passes the value. | A field that is not final is still tracked before the read whose value is used. |
| Each allocation took an identity hash, which is a call into the JVM the first time. | A run lists its objects. A lookup tries the successor of the last match and the newest 64, and only then hashes. | The set has the same elements. |

`CheckedRunBenchmark` is the worst case, a handler that does little except touch fields. With the servers' compiler options, in three alternating runs on a noisy machine, in µs:

| Objects | Not instrumented, one run | Before | After |
|--:|--:|--:|--:|
| 20 | 0.85 | 6.5, 4.6, 5.8 | 4.2, 2.7, 4.3 |
| 500 | 20 | 175, 115, 171 | 89, 61, 106 |

So a checked field read is still not free. It looks up the thread's run, and searches for the owner or the value. Two ways to avoid that were rejected by reasoning:

| Option | Why not |
|---|---|
| An owner field in each object | Retransformation cannot add a field to a loaded class, and libraries would see it by reflection. |
| No hooks in a class of which no inspection has found a shared instance | A trusted call may return a shared instance that nothing inspects. |

## The collector

With heaps of 200 to 700 MiB, a young collection of 48 MiB copied 3 to 9 MB, scanned about 9,000 cards, and took 15 to 25 ms of CPU time on four threads. Concurrent refinement had already scanned most of those cards:
they are hash buckets and records that point to a new result. Two services had four instances each, one per option, in one run on an overloaded machine:

| Option | Refinement, % of the application's CPU time | CPU time per pause, ms |
|---|--:|--:|
| None | 2.2, 1.8 | 17, 17 |
| Cards of 128 bytes | 1.9, 2.3 | 16, 15 |
| No concurrent refinement | 0, 0 | 18, 18 |
| Both | 0, 0 | 16, 15 |

Without refinement, nothing would bound the cards that a pause finds after a burst of writes, as in a failover. **`G1RSetUpdatingPauseTimePercent=100`** was chosen, which starts refinement only when they would take the whole
pause goal. Smaller cards gain 0.4%, and quadruple the card table of a replica's large committed heap. Marking takes 2%, and pauses are as long as before.

## Compilers

`LogCompilation` showed 2,100 to 3,700 C2 compilations per JVM. In one service, four fifths of the work came in the first minute. A quarter of it compiles a method again, and the largest units are start-up code, such as the
JDK's class file library. The compilers took 35% of the CPU time at second 130 with the JVM's default inlining on an overloaded machine, and 6% at second 170 with the options for shared cores. No option was changed here.

## Jackson

No call decodes or encodes a value twice, except as the last row says. The live audit does not show in the profile. Shares of one cold run:

| Part | % | Outcome |
|---|--:|---|
| Decoding responses and rows | 5.2 | A first hit decodes again what its miss decoded, which is 1.5. Keeping the miss's value would put a decoded copy of every entry in the old generation. |
| Encoding responses and initial values | 5.9 | The check that a value is lossless is 1.1 of all encoding. It is a safeguard. |
| Encoding and decoding requests | 2.2 | |
| Of these: creating parsers and generators, and their buffer pool | 2.5 | Jackson cannot reuse either. |
| Of these: writing doubles | 0.7 | [The fast writer](codec-libraries.md) would need a proof that the bytes stay. |
| Of these: a gateway encodes a page that missed, to compare it with its callee's bytes | 1.8 | Skipping that needs the fingerprint of the callee's type in each response. Not built. |

A request allocates about 165 KB, and no site has more than 6% of that.

## The agent's cost for virtual threads

With any Java agent, the JVM reports each mount and unmount of a virtual thread to JVMTI. A thread that parks once takes 1,154 to 1,170 ns instead of 685 to 714, in three runs, and these reports are about 0.6% of the cluster's CPU time.
The experimental option `-XX:-DoJVMTIVirtualThreadTransitions` removes all of it. It was not adopted, because it also disables the JVMTI events that a debugger needs for handlers.
