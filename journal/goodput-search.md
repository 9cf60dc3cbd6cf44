# The goodput search

## Problem

Searches of one commit differed by up to 40%, so no optimization below that size could be shown. Probes passed at 26,800 requests/s and failed at
20,000 in the same search. The [first search](benchmark-method.md#the-goodput-search) bisected with 8 s probes, which has three faults here:

- The limit that ends it is a p99, and one collector pause fails a short probe. In a bisection, two such failures bound the result for good.
- Capacity rises for minutes while a hundred JVMs compile, and the warm-up ran at a sixth of the result, where they compile slowly.
- Growth by 1.6 times overloads the cluster, which empties caches just before the probes that decide. Failed confirmations then lowered the rate by
  5, 10 and 15%, and never raised it.

It also printed only one rate, so `strict` at its latency limit was compared with `off` at its error limit.

## Options

| Option | Outcome |
|---|---|
| Bisection with 30 s probes | Not built. It needs about ten of them after the warm-up, and still assumes a constant capacity. |
| One continuous ramp, read off where the limits break | Not built. It ends in overload every time, and no rate is ever held for 30 s. |
| An up-down staircase of 4 s probes from the warm-up on, then 30 s probes around its last reversals | Chosen. The warm-up is spent near capacity, a chance failure costs one step, and the overshoot is at most 25%. |

The details came from a simulated cluster whose short probes fail one time in five at any rate, over 20 seeds:

| Version | Highest / lowest result |
|---|--:|
| Confirmations in growing steps, until the first reversal | 1.23 |
| Bisect between the last pass and the first failure | 1.16 |
| Repeat a failure on latency before it ends a fast climb | Below 1.1 |

The wrong guess was that chance failures would only add noise near the threshold. They also halve the step far below it, and the warm-up ended
before the climb did.

## On real machines: 10% not reached

Commit 00aa44a, `--warmup 60`, two searches in a row on each of four 8-core virtual machines, whose hosts have other tenants. The last search was cut off on three of them.

| Workload | Goodput, first / second | Difference | Error limit, first / second | Whole command |
|---|--:|--:|--:|--:|
| `hotel-reservation` | 17,909 / 17,562 | 2% | 24,391 / unfinished | 495 s |
| `hotel-reservation` | 12,750 / at least 14,735 | at least 16% | 20,677 / unfinished | 525 s |
| `social-feed` | 9,292 / 7,994 | 16% | 15,873 / unfinished | 611 s |
| `social-feed` | 8,086 / 8,920 | 10% | 17,076 / 16,949 | 390 and 440 s |

The old search was not run on these machines. The probes show two causes:

- The staircase swung widely, once from 10,500 down to 2,300 requests/s. An overshoot makes the next probes fail too, which doubles the step down. The estimate was
  then poor, and seven 30 s probes were needed. After the warm-up and two reversals, the step is now at most 10%. In a model with that after-effect, the
  5th percentile of the results rose from 67% to 70% of the median, and fell to 50% with a cap of 5%. Its effect on repeatability was not measured.
- The p99 is nearly flat in the load. The lowest result came from a write p99 of 51.2 ms against 50, on a machine that had passed short probes a quarter higher.
  No search can place such a threshold exactly; the next thing to try is to repeat a 30 s probe that fails narrowly, which costs time. The error limit is a sharp
  threshold and is probably the better figure for small gains.

One search of the storefront on 24 quiet cores (4efdafd, with that cap) was stopped after 620 s, before its check. Its 30 s probes passed at 58,000 requests/s
and failed at 61,000 by second 420; capacity was still rising after the staircase. The search for the error limit then overshot to 183,000, because a queue
takes more than 4 s to become timeouts, and its first 30 s probe, at 146,000, had a read p50 of 5 s. **So six searches do not fit in an hour yet.** A short probe of that
phase should fail on a growing queue too.

## Three more changes: still not within 10%

A short probe now fails if its median is 250 ms above an earlier pass, and a 30 s probe that misses a latency limit by under 30% is repeated (`d05878d`). One search of `social-feed`
then reported 15,135 requests/s, after two failures at 15,900. A minute later, a probe for the error limit met every limit at 19,678. So the error limit now comes first, and the
goodput is the highest of all 30 s probes within the limits (`0aee8fc`).

Two searches in that order, in a row on one 8-core virtual machine, took 476 and 440 s and gave 17,483 and 23,589. Their error limits were 18,430 and 27,039. Each goodput had a clear failure
5% above it, and they used 4.5 and 4.7 cores. So the searches stopped at the same utilization, but a request cost 257 µs in one and 199 µs in the other. On two other such machines, the cost of
one fixed step varied by up to 30% between runs of one build. Whether the host or the JIT causes that is unknown. The search was not repeated on a dedicated host.

## Naming the limit

A process's CPU time cannot show saturation once it has several threads, nor while it waits for a core. The search reads each thread's running and
waiting time from `/proc/PID/task/TID/schedstat` between probes. Pauses come from the JVMs' collector logs instead of their management beans, which
do not report allocation stalls. Both work from outside, and so for any build.

## Other builds

Putting an old build's jars under today's launcher would give it today's JVM options, which are part of what is compared. `--server-build` therefore calls
that build's own `pulse up --workload`. It relies on the state directory, the two benchmark routes and the reply format, which have not changed since 5fae9a3.


## A search of fixed length

Six full searches do not fit in an hour, so `--probes N` omits the error limit and runs N probes of 30 s after the warm-up. A run takes about 68 s beyond its warm-up and probes. Its ramp takes half of the
warm-up, because refusals of a cold cluster would lower the rate further than the remaining probes can raise it. Two probes are too few: [one such search](library-codec-goodput.md#result) overshot and failed both.
