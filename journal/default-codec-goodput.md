# Goodput with the default codec

**Every candidate row below includes a codec that was [later removed](compiled-json.md#why-the-codec-was-removed), so none describes the present code.** [A later entry](library-codec-goodput.md) does, and settles the list at the end.

## Method

`pullwick-peak.yaml` with 102 processes on 24 of 32 cores of an otherwise idle virtual machine. The rate rose for 55 or 60 s, and then through four steps of 13 s, each judged on its last 9 s.
**Every row is one run, and no step is a 30 s goodput.** The compilers still used a core and the caches were still filling, so the latencies of a warm cluster should be lower. Every reply
was checked, with no violation. The candidates were `a6b9dd83` (first series) and `96ab5f3f` (second) plus the changes, so they lack the short lease and later work.

Cells are read p50 / read p99 in ms, and CPU per request in µs. Bold cells are within goodput's limits.

| Requests/s | 12,000 | 16,000 | 20,000 | 24,000 |
|---|--:|--:|--:|--:|
| `2d9a8184` \* | **3.2 / 21, 1,349** | 7.2 / 32, 1,142 | 17 / 57, 1,028 | 635 / 2,920, 875 |

| Requests/s | 24,000 | 32,000 | 40,000 | 50,000 |
|---|--:|--:|--:|--:|
| First series: `a6b9dd83` † | 2,110 / 4,850, 1,169 | Overloaded | Overloaded | Overloaded |
| [Compiled codec and shared bytes](compiled-json.md) | **3.4 / 22, 685** | 4.2 / 30, 576 | 6.3 / 257, 489 | 15 / 434, 415 |
| And the JVM's default trap limits | **1.3 / 14, 686** | **3.7 / 21, 514** | 4.2 / 49, 442 | 4.4 / 38, 381 |
| That, without core sharing | **1.6 / 17, 793** | 3.4 / 53, 623 | 6.1 / 81, 508 | 16 / 209, 411 |
| That, with core sharing and Shenandoah | **2.0 / 18, 722** | 4.0 / 28, 538 | 5.0 / 59, 472 | 6.4 / 85, 394 |
| Second series: default trap limits \* | **1.3 / 16, 704** | 3.6 / 25.3, 529 | 4.3 / 43, 469 | 11 / 328, 408 |
| And no branch profiles (chosen) | **1.4 / 17, 713** | **3.3 / 21, 524** | 3.8 / 26, 454 | 10 / 132, 403; 1.6% errors |

| With `two-gateways.yaml` | | | | |
|---|--:|--:|--:|--:|
| `2d9a8184` at 10,000, 14,000, 18,000, 22,000 | 5.4 / 28, 1,282 | 10 / 36, 1,082 | 18 / 53, 1,003 | 815 / 1,180, 857 |
| Default trap limits at 22,000, 28,000, 36,000, 44,000 | **1.2 / 17, 663** | **1.8 / 21, 575** | 4.7 / 33, 466 | 7.9 / 55, 398 |

\* The cores waited about 35 s for the host's. † They waited 169 s, so this row says little. The others waited at most 3 s.

[A warm run](benchmark-codec.md#figures) of `2d9a8184` was at the limits at 16,000, so the fair reading is a gain of about two. Padding, `off`, the other graphs and HTTP hits were not measured.

## Where the CPU time goes

The 48 JVMs of the smallest storefront never warmed up on four cores: the compilers took 35% of them after 150 s. The profiles therefore use the same endpoints merged by depth into seven services, with
three replicas, at 3,200 requests/s on three cores of a busy machine. That overstates the store's share. They are from async-profiler, over 20 s, in percent:

| Part | Before | Codec | And default trap limits |
|---|--:|--:|--:|
| The handlers' configured work | 13.2 | 13.8 | 16.8 |
| Kernel: `send`, `recv`, `epoll`, futexes | 9.7 | 11.9 | 18.4 |
| Raft, the store and `fdatasync` | 8.1 | 10.6 | 12.1 |
| Netty, HTTP and frames | 10.3 | 13.2 | 11.2 |
| Dispatch, calls and virtual threads | 10.1 | 12.4 | 10.2 |
| Protocol | 7.9 | 10.4 | 7.8 |
| Determinism checks | 4.8 | 6.2 | 5.9 |
| Workload interpreter and items | 5.1 | 6.3 | 4.2 |
| Compilers | 3.7 | 4.0 | 4.1 |
| Codec, value sizes and parameters | 18.7 | 4.6 | 4.0 |
| Collector | 6.2 | 4.5 | 3.5 |

On 24 cores at 40,000 requests/s, with the chosen options, from `/proc/PID/task/TID/schedstat`:

| Threads | Cores used | Cores waited for | µs per request |
|---|--:|--:|--:|
| Inner services' loops | 10.1 | 13.0 | 252 |
| Gateways' main loops | 2.7 | 0.7 | 68 |
| Replicas' loops and log writers | 2.1 | 2.4 | 53 |
| Gateways' HTTP loops | 1.6 | 1.1 | 41 |
| Compilers | 0.8 | 0.6 | 20 |
| Collector | 0.5 | 0.3 | 14 |

No thread used more than 0.55 of a core, so with five gateways nothing is serialized. The loops wait for a core longer than they run, while a quarter of the cores are idle.
Pauses do not explain the tail: with Shenandoah a second's longest pause was 2 to 5 ms, and its p99 was 25 to 121 ms. The part of chains of misses was not measured again.

## The roofline

The handlers' configured work is about 80 µs per request. Encoding and decoding at the measured speed add about 20, one HTTP exchange 12, lookups and saves 15, and the log and the collector 10. The 3.2 socket
writes add 8 µs on Unix sockets if the receiver is awake, and about 90 if each wakes an idle core. This estimate of 145 to 230 µs is a third to a half of the measured 454.

## Compiler options

A trap limit of 0 [kept compiled code through a first write](hot-item-fan-out.md#the-first-write-of-a-process). But it also disables intrinsics, among them the allocation behind every capturing lambda and
every constructor handle. `-XX:-C1ProfileBranches` leaves C2 without branch counts, so it should prune no branch and yet keep the intrinsics. That mechanism was not confirmed in a deoptimization log. Two alternating runs each, on three cores of a busy machine:

| | Trap limit 0 | JVM defaults | **No branch profiles** |
|---|--:|--:|--:|
| Storefront at 40,000/s (above), µs | 489 | 442, 469 | 454 |
| `hotel-reservation` at 3,000/s, µs | 938, 968 | 737, 934 | 856, 819 |
| Its read p99 in the second of a leader's crash, ms | 594, 430 | 1,507, 905 | 408, 676 |
| In the next second | 54, 48 | 811, 295 | 111, 96 |
| Requests that failed in its cold start, thousands | 36, 47 | 38, 48 | 43, 37 |
| First write of a reduced `dependency-overflow`, ms | 214, 451 | 549, 218 | 582, 208 |

The chosen option (`6e81be45`) saves about 7% and keeps most of the benefit at a fault. It is a diagnostic option, so a later JDK may remove it. It has not been compared in the loss of a zone.

## Core sharing

Without it, a request cost 8 to 21% more, and the highest step within the limits fell from 32,000 to 24,000. It is still in the product. Moving it into the harness would take that gain from
users' crowded hosts and leave it in the published figures, so a move should publish figures without it too.

## What remains

Largest expected gain first. None of these has been built.

| | Work | Measured share |
|--:|---|---|
| 1 | Repeat the comparison with `--find-goodput`, three times, also with padding, `off`, `social-feed` and `hotel-reservation`. | |
| 2 | Fewer wake-ups and waits of the inner loops: one frame per callee for a fan-out, refreshing the results that will be read again, and no tick every 20 ms without work | They run 51,000 times a second for 200 µs each. At most 4,400 of those are ticks. |
| 3 | Handlers on several cores of one gateway | With two gateways, each main loop uses 0.9 of a core at 36,000/s, and workers 0.09. |
| 4 | Fewer log entries | Replicas take 12%, and their cost hardly grows with the rate. |
| 5 | Cheaper determinism checks: test the cached verdict before the run's identity map, and remember more than one permitted value per field | 5.9%, of which field reads are 3.6. The interpreter has more checked fields than a usual handler. |
| 6 | Less Netty on links: buffer allocation, reference counts and the pipeline | 8% |
| 7 | A start-up cache for `pulse run`; less compilation in the second minute | 4% |
| 8 | A hit inside a handler: three clock reads, a lock and the index; splitting `CallScope` | 3.1% |
| 9 | Bytes of an embedded value; bindings for sets | At most 1.7% here; more for pages that embed cached parts |
