# Many event loops on few cores

## Problem

Goodput ended with a fifth of the cores idle. At 50,000 storefront requests/s on 24 cores, the 107 loops ran for 16.5 cores and waited in run queues for
another 12.3 (`/proc/PID/task/TID/schedstat`). An inner loop woke 1.3 times per request and spent about 95 µs each time outside handlers, in a
[flat profile](roofline.md). The likely cause is that the kernel wakes a loop on the sender's core, where it waits and finds cold caches. The test kernel also has
a non-standard option that packs threads onto few virtual cores, so **a stock kernel may gain less**.

## Method

Separate runs differ by more than most changes. One warm cluster therefore changed variant every 3 s in random order, three or four times around. Cells are medians of
six to eight seconds; a slow variant spills into the next, and CPU differences under 5% mean little. `32337a3` has the switches and the script, and `599df1b` removes them.
These runs did not check their histories.

## Each change alone

| 50,000 requests/s (`32337a3`) | Read p50, ms | Read p99 | Write p99 | CPU per request, µs |
|---|--:|--:|--:|--:|
| Unchanged | 2.2 | 25 | 39 | 375 |
| **Each loop pinned to one core,** balanced by a script | 1.2 | 17 | 31 | 353 |
| Pinned to groups of four | 1.6 | 16 | 26 | 369 |
| **`SCHED_BATCH`** | 1.7 | 22 | 32 | 375 |
| **Polls 1 ms apart** | 3.6 | 24 | 39 | 358 |
| Polls 0.3 ms apart | 2.5 | 31 | 49 | 379 |
| **No [write batching](write-batching.md)** on Unix sockets | 1.8 | 38 | 53 | 375 |
| Scheduler slices of 0.3 ms for loops | 2.8 | 40 | 57 | 375 |
| Long slices for compilers, short ones for pause workers | 2.5 | 65 | 81 | 379 |
| Compilers under `SCHED_IDLE` | 2.1 | 29 | 47 | 378 |
| Log entries 4 ms apart | 2.0 | 29 | 47 | 372 |

Short slices were the earlier favourite, and made it worse: a loop that is preempted by the loop it has just woken delays its other sockets. Write batching was
suspected of a regression. It cost no CPU, only median latency.

## Together, near saturation

| 56,000 requests/s (`58abb28`); read p50 / p99, ms | G1 | Shenandoah (`713d0c3`) |
|---|--:|--:|
| Unchanged | 7.2 / 104 | 12.2 / 150 |
| No write batching, as in all rows below | 7.3 / 80 | 9.2 / 116 |
| Polls 1 ms apart | 4.9 / 44 | 4.7 / 76 |
| Pinned | 3.4 / 49 | 6.8 / 127 |
| Both | 4.5 / 36 | 5.5 / 116 |
| **Both and `SCHED_BATCH`** | 4.3 / 26 | 4.8 / 29 |
| A second's longest pause, ms | 31 to 34 | 1 to 4 |

We first read the p99 as the pause, because the two were equal at 50,000. The second column refutes that near saturation: without pauses the tail is no
shorter, and scheduling alone changes it fivefold. That Shenandoah still took page faults that were fixed later.

| CPU per request, µs (read p50, ms); 6 cores | `hotel-reservation`, 16,000/s | `social-feed`, 10,500/s |
|---|--:|--:|
| Unchanged | 253 (1.0) | 386 (0.8) |
| Pinned | 228 (0.9) | 339 (0.7) |
| And `SCHED_BATCH` | 228 (0.9) | 319 (0.6) |
| And polls 0.5 ms apart | 207 (2.1) | 326 (1.2) |
| Or 1 ms apart | 191 (3.6) | 305 (2.0) |

Delayed polls buy CPU with latency, so they start only when the loops use 62% of the cores. The interval of 0.7 ms is interpolated.
[An earlier test](handler-scheduling.md) found no gain from them because it ran at 12,000 requests/s, where few loops have two events per millisecond.

## Who chooses the core

| Option | Outcome |
|---|---|
| The launcher | Not built. It does not know the loads, and `pulse up` exits. |
| Each loop, from the idle times in `/proc/stat` (`ef5c09c`) | No gain: read p50 60 ms against 9.5 unpinned, in a run that also had a late generator and busy compilers. Probably every compilation made its core look full. |
| **Each loop, from a mapped table of all loops' loads** | Chosen. Other threads can migrate, so leaving them out is right while loops are most of the load. |

The table is blind to other programs. So nothing is pinned until the loops use a quarter of the cores, and only clusters on loopback get it by default.
It was not measured on several hosts. Two surprises: a thread inherits its creator's affinity, and `availableProcessors()` returns 1 on a pinned thread.

## What gained nothing

| Option | Result |
|---|---|
| io_uring (Netty's, a throw-away build over TCP) | 16% and 18% more CPU than epoll on `hotel-reservation`, with one instance of each service on either, then swapped. Equal on HTTP hits. Netty registers a ring with one thread, so the loop could not leave a stuck handler either. |
| Reusing 32 socket buffers per loop (`ef5c09c`) | +0.8%, although the allocator had 4% of the profile |
| Netty's pooled allocator; its `Unsafe` path; no accessibility checks | +0.6%; +1.4%; -0.3% |
| Default inlining; compile thresholds of 0.05; trusted final fields | +1.2%; +3.3%; +0.4% |
| A start-up cache without relocation | -2.4% |

The last four rows are the loops' CPU time in a factorial design: each process had a random half of the options, and the other half in a second run. The standard error is 2.5%,
and the first run was overloaded by other tenants, so only gains above about 5% are excluded.

## Why it first stayed in the product

Nothing in it recognizes a workload. It applies to any cluster that `pulse up` starts with more processes than cores, and `2d9a8184` documents the option for other hosts. Moving it into the harness would take its gain
from those users and leave it in the published figures. Both builds of a comparison have it.

Its gain is small where a host has as few processes as a production host would. With 15 processes on five cores that were 55% busy, one run each, a request cost 669 µs with it and 705 µs without, and the read p99 was
9.7 and 7.8 ms. On the crowded storefront, goodput was [a quarter lower](default-codec-goodput.md#core-sharing) without it. **It is off by default across machines, and has not been measured there.**

## The move into the harness

It served only clusters on one machine, and only the benchmark runs those under load. `0c9a8a3b` moves it to `benchmarks/harness`, which
turns it on under the same condition as before, so the benchmark measures what it did. The product keeps `LoopObserver`, three empty methods. **Published figures of one machine therefore include a gain that `pulse up --config`
no longer has,** and `2d9a8184` has it too in a comparison. In a run of ten processes on four cores after the move, every main loop was pinned.
