# Which thread carries a handler

## Problem

Handlers are blocking code on virtual threads, and one event loop owns the links and the cache manager. With the JDK's
scheduler, each run of a handler between two blocking points (a *slice*) wakes a carrier and then the loop again. Most
handlers need 10 to 30 µs, less than those two wake-ups.

## Options

One warm `pullwick-peak` cluster (102 processes on 24 cores, G1, 12,000 requests/s, profiler attached) switched variant every
5 s, three times around. The figure is the cores used by all server threads except the JIT compilers. The machine was shared, and
the base alone varies by 20%. Commit `efe7d6c` has the switches and `4c67005` removes them.

| Variant | Cores | Context switches/s |
|---|---|--:|
| **Short slices on the event loop** | 10.8 / 11.1 / 9.2 | 63,000 to 75,000 |
| Every slice on the JDK's carrier pool | 18.1 / 13.3 / 15.1 | 134,000 to 161,000 |
| A busy loop sleeps until 300 µs have passed, to batch input | 10.0 / 12.8 / 11.2 | 57,000 to 72,000 |
| The same with 1 ms | 11.0 / 10.9 / 11.0 | 60,000 to 63,000 |
| Loops under `SCHED_BATCH` | 11.9 / 11.2 / 10.5 | 61,000 to 66,000 |

The pool costs about 50% more, so slices run on the loop. That needs a non-public JDK 25 method and `--add-opens`; without
the option the pool is used. Sleeping gains nothing, because the typical process wakes only about 450 times a second.

A second run pinned the loops to groups of cores, balanced by their measured load:

| Cores per group | 24 | 8 | 3 | 1 |
|---|---|---|---|---|
| Cores used | 8.9 / 8.9 / 8.9 | 8.4 / 8.5 / 8.7 | 8.3 / 8.3 / 8.1 | 8.2 / 7.7 / 7.6 |

Not built: it needs each process's load in advance, and helps only many processes on one machine.

## What went wrong

The first version moved work to the pool once slices had taken 2 ms of wall-clock time in one iteration. On a saturated machine,
preemption made short slices look long, and work moved to the pool exactly when no core was free: in one `off` run the pool
threads used 4.3 of 21 cores and made 39,000 context switches a second. A sample now counts as at most four times the
endpoint's mean, and the budget is 5 ms. That cap needs about 60 slices to recognize a handler that has become slow, which a unit
test exposed, so a 20 ms wall-clock limit was added back. This change landed with [congestion notices](overload.md) and was not
measured alone.

## A slice that does not end

One request that computed for 4 s held the event loop. Its caller saw no pong, repeated the read elsewhere, and every instance froze.

| Option | Outcome |
|---|---|
| Never run slices on the loop | Not built: the first table shows 50% more CPU. |
| Netty's `ManualIoEventLoop` with a new owner | Its owner can be set only once. |
| The loop as a virtual thread that changes carriers | Not built: Netty's thread-local buffer caches would take their slow path. |
| **The thread that Netty starts becomes a watchdog, and starts a thread for the iterations** | Chosen. `inEventLoop` compares with a volatile owner. |

Slices had to move out of Netty's task queue, because a preempted thread must return without passing through Netty's frames. The
loop and the watchdog race with one compare-and-set for the end of a slice.

The first poll interval was 25 ms. A wake-up costs about 45 µs on these virtual machines even when it does nothing, so 47 watchdogs used
0.07 of 5 cores. It is now 50 ms, and a watchdog sleeps while its loop runs no slices. With the 25 ms interval, on a shared machine, a
4 s request and an endless one beside 13,200 others per second on the same endpoint delayed the slowest of those by 41 ms (p99 1.7 ms),
and each ran once.

The JDK's carrier pool had the same fault one step later: one endless slice per core stops it, for every endpoint. Each endpoint now
has its own queue over shared threads, and the kernel divides the cores. Lowering an endless thread's priority was rejected, because
every safepoint would wait for it. So was interrupting overdue handlers: an interrupt closes a `FileChannel` that others share.

The limit of 50,000 handlers was per instance, so one endpoint could take all of it. An endpoint may now take as many slots as remain
free, the dynamic threshold of shared switch buffers, which needs no share per endpoint.

## Waiting for a core, again

The cap and the 20 ms limit still measured wall time. On saturated hosts, workers rose from 0 to 3.4 of about 70 cores, and the loops did less. Since `b3c3dcf`, a slice
above 0.5 ms makes the endpoint's next 16 slices read the thread's CPU clock. CPU time alone would keep a handler that blocks in native code on the loop, so a slice with a
voluntary context switch counts in full. The iteration's budget overflows to workers only if the loop had its core for 80% of the time.

## Several cores for one gateway

`two-gateways.yaml`, with variants alternating in one cluster as in [core-sharing.md](core-sharing.md#method):

| Requests/s | Gateway handlers | Read p50 / p99, ms | CPU per request, µs |
|--:|---|--:|--:|
| 38,000 | On the loop, up to 5 ms per iteration | 1.0 / 16 | 413 |
| | All on workers | 1.4 / 17 | 467 |
| 48,000, pinned | **Up to 5 ms** | 1.3 / 20 | 336 |
| | Up to 1 ms | 1.3 / 19 | 348 |
| | Up to 0.3 ms | 1.4 / 17 | 351 |

Moving handlers earlier costs CPU and gains no latency. The main loop looks nearly full at any high rate (0.84 and 0.87 of a core), because its batches grow with the load. Between
the two runs, short slices began to share a worker: the same 0.48 cores of workers then made 4,000 context switches a second instead of 12,000. A manager per loop was not built. It would
multiply links and leases, and those are what two gateways save against five.
