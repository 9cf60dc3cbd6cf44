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
