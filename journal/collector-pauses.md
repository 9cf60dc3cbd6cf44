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

`collector-pauses.yaml` on three cores, 45 s, in ms. The first row also lacks the other changes between `d5aeca3` and `93c374f`, so the heap's own gain is not isolated; the first two rows of run 1 show it alone.

| Three alternating runs | Longest pause | Sum of pauses | Collector CPU | Compiler CPU | Read p99 |
|---|--:|--:|--:|--:|--:|
| G1 before | 52, 50, 42 | 1,378, 1,997, 1,398 | 4,270, 5,590, 4,800 | 1,620, 2,040, 1,840 | 14, 21, 12 |
| **G1, prefaulted** | 24, 39, 33 | 806, 854, 784 | 3,300, 3,270, 3,000 | 1,310, 1,660, 1,500 | 11, 11, 10 |
| Shenandoah, prefaulted | 6.7, 3.8, 4.6 | 46, 35, 30 | 5,530, 4,860, 4,580 | 3,880, 3,670, 2,340 | 19, 17, 10 |
| ZGC, one run | 7.7 | 17 | 4,470 | 1,310 | 13 |

Single runs against G1 as it was before:

| | G1 | Shenandoah |
|---|--:|--:|
| The storefront, 49 JVMs on seven cores: CPU per request, µs | 765 | 748 |
| Its read p99 per second, ms | median 31 | median 36; 5 to 41 in the 18 s without a delay in the generator |
| Its resident memory, GiB | 16 | 28 |
| `hotel-reservation` overloaded on three cores: collector CPU in 35 s (`713d0c3`) | 24 s | 10 s |
| Its longest pause, ms | 85 | 39 |
| 45 machines (`713d0c3`): compiler cores 54 s after a cold start | 9 | 22 |

The generator's own heap probably took page faults in the storefront run. Later runs pre-touch it, with `PULSE_JAVA_OPTIONS`.

## Decision

G1 stays the default, so **the default misses the target**. Shenandoah all but meets it, but no complete run showed a better p99: a cycle occupies a core for 0.2 to 0.6 s, and on a busy host the event loops wait for cores already. It also
warms up more slowly and takes 40 to 80% more memory. One option selects it with all of its settings. Its final version has not run on 24 cores or on several machines.
