# Requests before the optimizing compiler

## Problem

A cold cluster at 70% of its goodput should serve 90% within 15 s, and [took 33 to 46 s](one-limiter.md). **It still misses that target.** Each thread's CPU time showed why: Linux shares the cores by thread, and every JVM has
two busy compiler threads for one event loop. So requests got a third of the cores. From about the 15th second, the replicas' [leader warm-up](leader-warm-up.md) took one more core of four.

## Method

`overload-small.yaml` ran at a constant 3,300 requests/s for 30 s, with nine JVMs on four exclusive cores. The rest of the machine was saturated, and the hypervisor took up to 0.4 of the six cores of a run.
The goodput was not searched under those conditions, so the load may be above 70% of it, and runs of one variant differ widely. Every run is listed. Of about 99,000 requests:

| Variant | Failed, thousands | 90% served from second |
|---|---|---|
| Before | 73, 57 | Never, in both |
| First tier only, without profiles (a bound, which loses peak goodput) | 22 | 29 |
| The same with invocation counters; with full profiles | 22; 36, 36 | 22; never |
| C2 at nice 19 | 31 | Never |
| C2 at nice 10 | 52 | Never |
| No profiling while C2 has a queue (`Tier3DelayOn=0`, `Tier3DelayOff=0`) | 71 | Never |
| That, with C2 at nice 19; at nice 10 | 32; 30 | Never; 24 |
| **C2 at nice 10, and the leader warm-up waits for idle compilers** | 25, 25, 21 | 28, 16, 12 |
| That, without profiling while C2 has a queue | 28, 33 | 21, 27 |
| That of the bold row, with the JVM's default thresholds for the first tier | 23, 26 | 23, 15 |
| Both | 33, 25 | 25, 18 |
| Method profiles in the start-up cache | 55 | Never |
| That, with C2 at nice 10 | 28 | Never |

The storefront had 49 JVMs on ten cores and 7,200 requests/s from its first second (`--min-instances 1 --shards 1 --scale 0.004 --rate-factor 4.5`, without the ramp), for 56 s. One run each; the first lost four times as much time to the hypervisor.

| Variant | Failed | Served in seconds 20 to 40 | 90% served from second |
|---|--:|--:|--:|
| Before | 86% | 0% | 52 |
| **Chosen** | 65% | 15 to 50% | 53 |
| Chosen, without profiling while C2 has a queue | 53% | 15 to 70% | 45 |

With five JVMs per core, the priority therefore lowers the errors but does not end them sooner. The compilers need over 400 CPU-seconds either way, and code of the first tier cannot carry that load. The last row may be a gain, but the small graph contradicts it, so it was not adopted.
The effect on peak goodput was not measured. After its first minute a process has the same priorities and options as before.

## The promise check

Its 503s of the cold start did not recur, before or after the change, so the runs do not show that this fixed them. All seven passed. Six ran only the phases without a fault; the first one after the change also ran the mode switches, drains and follower's crash, in which no request may fail.

| Eight cores | Requests in the first 15 s, thousands: before | After | Slowest read of the next 8 s, s: before | After |
|---|--:|--:|--:|--:|
| Exclusive | 81 | 96, 91 | 0.45 | 0.18, 0.16 |
| Shared with a varying load, in alternating runs | 12, 64 | 32, 97 | 3.38, 0.51 | 0.95, 0.14 |

## The start-up cache

- **Method profiles do not help.** The training run sent 96,000 reads and writes through a gateway, a service and the store, with the servers' compiler options. `Tier0ProfileDelayFactor` and `Tier2ProfileDelayFactor` were 1; their defaults of 100 and 250 may explain
  why [profiles once made warm processes slower](jvm-settings.md). C2 then used 118 CPU-seconds instead of 95, and the cache holds no compiled code. The training is not kept.
- Every process of `pulse bench` loads the cache: 8,055 classes come from it, and about 1,150 do not. Two thirds of those are lambdas and method handles. `pulse run` and `pulse up --config` use one only after `bin/create-aot-cache`.
- A start takes about 4.7 CPU-seconds: 2.0 in the main thread, 1.3 in C1 and 0.9 in C2. Instrumenting the application's classes is 0.3 s of the main thread's time, and building its codecs 0.5 s.

## The leader warm-up

Waiting for idle compilers was not enough. In a cluster of 45 JVMs on nine cores, the replicas started first, became idle, and began just before the traffic. Their warm-ups then lasted 58 to 73 s, while the replicas used 2.5 cores and up to half of the requests failed.
The warm-up now also pauses four times as long as each term took. That was not measured alone. A low priority was rejected, because a thread that waits for a core delays the safepoints of the whole replica.

## The cost in the second minute

[Two runs on a saturated machine](one-limiter.md#haproxy-on-cores-of-its-own) suggested a regression. So two builds at a time ran `overload-small.yaml`, each with four cores for the servers and two for the generator, and the cores were swapped between runs.
The machine's other cores were busy. Two pairs ran the whole workload, and the others its first 86 s. The last three rows change one line of ef144735. Every run is listed, and none had a violation.

| Build | Failed in the first 60 s, thousands | 90% served from second | Failed at 0.9 times the capacity (60 to 70 s), % | Successes/s at 1.3 times | Its read p99, ms |
|---|---|---|---|---|---|
| Before (99afa1ce) | 52, 51, 70, 72, 65 | 32, 36, 37, 40, 40 | 0, 0, 0, 0, 2 | 6,249 to 6,409 | 75, 78, 182, 79, 77 |
| **After (ef144735)** | 22, 21, 31, 17, 28, 26, 21 | 12, **46**, 20, **45**, **50**, **48**, 39 | **8, 9, 10, 9, 9, 11, 11** | **5,797 to 6,027** | 82, 81, 126, 79, 93, 114, 168 |
| C2 at its usual priority for a minute | 67, 52, 57 | 38, 32, 38 | 5, 3, 5 | 6,017 to 6,160 | 86, 94, 75 |
| C2 at nice 5 for a minute | 40, 42, 44 | 39, 28, 29 | 9, 5, 5 | 5,867 to 6,105 | 88, 75, 80 |
| No leader warm-up | 24, 28 | 16, 23 | 1, 0 | 6,192, 6,197 | 80, 79 |

The read p99 of 541 ms did not recur. But **the second minute is worse than before**, mostly because of the postponed leader warm-up. It used to run during the cold start, and now takes its CPU time afterwards, when single seconds fail more than 10% again.
In the two whole runs, successes at 2 times the capacity (92 to 107 s) were 3 to 4% lower. At 4 times (114 to 129 s) they were equal within 1%, so no lasting loss was seen.

Nothing was reverted. The first 85 s failed 40,000 to 53,000 requests, against 63,000 to 85,000 before, and both other priorities failed at least 60,000. Without the warm-up, a [failover is slower](leader-warm-up.md).

## On 450 machines

In the first 10 s of traffic, the compilers used 545 of about 930 cores. Another 800 cores appeared to go to unnamed threads, but that was an error of the sampler: a loop's thread is renamed at its first takeover, and its whole history was counted again.
The last process was ready after 101 s, against 27 s for half of the hosts. One host was about ten times slower than usual, and a shard is created only when all of its replicas run.

## What remains

1. Only compiling before a process is ready can meet the target with several JVMs per core. That moves the time into the start, and needs traffic for the application's own handlers.
2. In the storefront's first 25 s, most failures were timeouts and not refusals. Its two gateways were at their connection limit, and probably finished work for clients that had left.
