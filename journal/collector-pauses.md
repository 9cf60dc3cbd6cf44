# Collector pauses

## Problem

The target is 5 ms in a warm process. Pauses reached 33 to 51 ms on one machine, and among 2,800 processes some paused for 60 to 120 ms in
every second. At 50,000 requests/s on 24 cores, each second's read p99 followed its longest pause. The plan was to move bodies, keys and rows off
the heap. [Earlier tries](jvm-settings.md) had found both concurrent collectors too expensive. Both conclusions were wrong.

Pauses here are whole safepoints, from `-Xlog:safepoint`. CPU time is per thread, from `/proc`. Every machine was virtual.

## What a pause consists of

`social-feed.yaml` with ten JVMs on four cores of a loaded machine, 120 young collections, in ms:

| | Pause | Roots | Cards | Copying | Expanding the heap | User CPU | System CPU | Copied, MB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Mean | 17.9 | 4.5 | 2.2 | 8.0 | 1.2 | 13 | 10 | 7.4 |
| Slowest tenth | 55.1 | 18.5 | 3.6 | 26.5 | 9.7 | 15 | 48 | 6.1 |

The slow pauses copy no more than the others. They differ in system time. A loop that touches one byte per huge page showed why: the first access takes
0.1 to 0.2 ms if the host has backed that page, and otherwise 8 ms on one machine and 28 to 40 ms on another. G1 promotes into new regions inside the pause. It
also shrank the heap after each marking and expanded it again, once to 3.9 GiB for 80 MiB of data, so the touch at start-up did not last.

## One option per gateway

Eight gateways with equal traffic and 400 MiB heaps on four cores, over 60 s. All but the first row of each run have a fixed, pre-touched heap. Each row is one process.

| Run 1 | Application CPU, s | Collector CPU, s | Pauses | Median, ms | Maximum |
|---|--:|--:|--:|--:|--:|
| G1 as it was | 7.4 | 0.13 | 9 | 7.2 | 19 |
| G1 | 7.3 | 0.07 | 6 | 5.2 | 7.8 |
| G1, 4 MiB young, immediate tenuring, 1 thread | 7.5 | 0.39 | 69 | 3.6 | 20 |
| The same, 4 threads | 7.5 | 0.47 | 70 | 4.0 | 15 |
| Serial, 2 MiB young, immediate tenuring | 7.6 | 0.26 | 176 | 1.4 | 17 |
| ZGC | 8.4 | 0.77 | 15 | 0.07 | 0.5 |
| Generational Shenandoah, no pacing | 9.6 | 2.47 | 3 | 0.08 | 1.3 |
| Shenandoah, no pacing | 9.6 | 2.40 | 3 | 0.15 | 0.9 |

**This rules out off-heap storage as a way to 5 ms.** In the third row only 113 KB survived a pause, and copying took 0.18 of a mean of 4.7 ms. The rest is fixed work, and
hand-offs between threads that wait for a core. A remark took 17 ms in a heap of 27 MiB. Off-heap bodies would shorten the median, at the price of pinning on every hit. The serial collector would
also stop for every collection of the old generation.

Shenandoah used 2.4 s for one cycle of 65 ms. Its control thread polls every 1 to 10 ms, and a wake-up is expensive here. A hundred of those probably explain its earlier failure.

| Run 2 | Application CPU, s | Collector CPU, s | Pauses | Maximum, ms |
|---|--:|--:|--:|--:|
| ZGC, heap not touched | 8.3 | 0.40 | 8 | 0.2 |
| ZGC, no proactive cycles | 7.8 | 0.29 | 3 | 0.1 |
| G1 | 7.2 | 0.11 | 8 | 10 |
| G1, 200 MiB young | 7.2 | 0.03 | 1 | 16 |
| Shenandoah, polling every 200 ms | 7.4 | 0.11 | 3 | 0.6 |
| The same, generational | 7.5 | 0.17 | 6 | 1.0 |

C2 had used 9.1 s under Shenandoah, 6.8 s under G1 and 6.5 s under ZGC. With full budgets, the generational mode took 9.0 s of collector time where the plain one took 5.3 to 6.2 s.
ZGC cannot load the start-up cache, has no compressed references, and gets no huge pages from the kernel's default settings.

## Keeping page faults away

| Option | Outcome |
|---|---|
| `-Xms` = `-Xmx` with `AlwaysPreTouch` | It works, but 100 processes would touch 83 GB, at 4 to 14 ms per MiB, before they start. |
| Zero one large array at start-up | Shenandoah puts it at the start of the heap and allocates from the end, so the event loops took every fault. |
| Adapt `SoftMaxHeapSize` after each cycle (`713d0c3`) | It has no effect without uncommitting, which brings the faults back. A replica whose limit was below the evacuation reserve collected continuously. On 45 machines, this version had a worse p99 than G1. |
| **Commit the maximum heap; one thread prefaults ahead of allocation, another starts collections** | Chosen, for both collectors. It relies on the direction in which they allocate; if that changes, only the faults return. |

The first sizing rule held the collector's share of wall time at 2%. While the compilers saturate a host, cycles take several times longer, so every heap went to its
maximum. The square-root rule uses no duration.

## Whole clusters

