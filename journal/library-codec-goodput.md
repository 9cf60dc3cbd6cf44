# Goodput with library codecs

## Result

`measure-speed.sh storefront` with a warm-up of 100 s and two probes of 30 s: 102 processes on 24 of 32 cores of an otherwise idle AMD EPYC virtual machine. The builds alternated, and every reply was checked, with no violation.
The candidate is `0a97f535` before a rebase, so it lacks the last four rows of the next table. Bold probes are within goodput's limits.

| Run | Requests/s: read p50 / p99 in ms, CPU per request in µs | |
|---|---|---|
| `2d9a8184`, 1 | It exceeded its time limit; the cores waited 571 s for the host's. | |
| Candidate, 1 | **24,624: 3.1 / 20.6, 673** | **28,519: 3.4 / 22.5, 608** |
| `2d9a8184`, 2 | 16,794: 5.2 / 27.6, 1,024 | **15,486: 3.0 / 20.4, 1,045** |
| Candidate, 2 | 33,101: 5.1 / 80.4, 598 | 30,629: 3.6 / 26.1, 592 |
| `2d9a8184`, 3 | 15,993: 4.8 / 25.3, 1,059 | **14,754: 2.6 / 19.8, 1,088** |
| Candidate, 3 | **26,494: 3.4 / 22.5, 657** | **30,686: 3.6 / 23.4, 592** |

The ratio is about 1.9, and one search found no rate. Two probes bound the goodput only coarsely, and the caches were still filling. One short probe of the candidate's second run had 3.5% errors at 23,400 requests/s, 75 s after its
cold start; the cause is unknown. From 23,000 to 31,000 requests/s, the read p99 rises only from about 21 to 25 ms, with a quarter of the cores idle. So a shorter tail would now gain more than less CPU time.

## Each change

Shares of all CPU time from async-profiler, over 60 s. The storefront was merged by depth into seven services with six gateways, at 3,200 to 4,000 requests/s on five cores of a busy machine. Each build ran once, and the
whole CPU time per request differs more between runs than these changes do. The kernel's `send`, which none of them affects, was 5.2%, 5.2% and 5.5%.

| Change | Part | Before | After |
|---|---|--:|--:|
| [Blackbird](codec-libraries.md) | Decoding | 10.3 | 6.8 |
| | Encoding | 8.1 | 8.2 |
| A thread remembers its run's last eight objects, and an instruction its last sixteen permitted values | Determinism checks | 5.9 | 4.5 |
| Manifests are read once, not in every poll of the class path | The store's own code | 3.5 | 2.4 |
| Upper bounds for small values | Measuring values | 1.9 | 0.3 |
| Parameters and lossless components are inspected once | Binding parameters; the check of a plain value | 1.9; 1.6 | 1.5; 1.4 |
| [Immediate promotion](jvm-settings.md#immediate-promotion) | A gateway's time in pauses | 235 ms | 173 ms |
| [Delayed TCP acknowledgements](write-batching.md#pure-acknowledgements) | Packets of a sparse link, per 100 writes | 133 to 152 | 127 to 145 |

Sharing bytes on a miss was not measured alone. A profile also shows determinism checks inside the workload's timed loop, as much again. They cost nothing, because that loop ends by the clock.

## What was ruled out

**Refreshing results after a write.** The history of one run (49 processes, 8,800 requests/s on ten cores) gives an upper bound. A user's first read of the cart, the quote or the home page after that user's write was 9% of the reads,
and a quarter to a third of the slowest 1%. Giving each of them the latency of another read of its endpoint lowered the p99 by 7 to 11%, in four windows. Of the refreshes, 18% (cart), 43% (home page) and 56% (quote) would have been
invalidated again unread. Every endpoint's p99 is within a factor of 2.5 of the others', also that of pages that mostly hit, so the tail is mainly pauses and waits for a core. Refreshing adds packets and CPU time for at most that gain.

| Candidate | Measurement |
|---|---|
| One frame per callee for a fan-out | A fan-out already is one socket write per instance. Encoding and decoding all frames takes 2.2%. |
| No tick without work | The tick takes 1.5%, and at most 9% of the wake-ups. It also detects the process's own pauses. |
| A manager per loop in a gateway | Handlers are 77% of the main loop, and already move to workers when it is behind. The serial rest is about 30 µs per request on a slow machine, which allows 33,000 requests/s per gateway. With two gateways, goodput was not measured again. |
| Less Netty on links | Its 10% are spread over queues, buffers and the pipeline, with no method above 0.4%. [Reusing buffers](core-sharing.md#what-gained-nothing) had only moved that time, so it is probably cache misses after a wake-up. |
| Less compilation | [No compiler option](jvm-settings.md#immediate-promotion) saved more than a tenth. |

## Behind two gateways

`2d9a8184` and `27827fff` alternated, three runs each with none discarded, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Its host had other tenants. The checkouts were `start` and `candidate`:

```sh
../candidate/benchmarks/scripts/create-baseline.sh .   # only in start
bin/build-cli
WARMUP_S=110 PROBE_COUNT=3 ../candidate/benchmarks/scripts/measure-speed.sh . two-gateways
```

Probes are in the format of the first table. Each had under 0.05% errors. Every reply was checked, with no violation. The last column is the time that the virtual CPUs waited for the host's.

| Run | Probe 1 | Probe 2 | Probe 3 | Replies | Wait (s) |
|---|---|---|---|--:|--:|
| `2d9a8184`, 1 | 12,056: 10.3 / 92.2, 1,097 | 11,125: 5.8 / 28.0, 999 | **10,324: 4.3 / 24.8, 969** | 2,010,693 | 173 |
| `27827fff`, 1 | 22,167: 5.2 / 33.8, 672 | **20,496: 2.3 / 24.4, 660** | 21,531: 2.9 / 28.8, 630 | 3,285,311 | 28 |
| `2d9a8184`, 2 | 12,057: 8.0 / 30.7, 1,049 | 11,125: 6.3 / 29.6, 1,035 | 10,314: 5.0 / 26.1, 1,033 | 1,995,677 | 2 |
| `27827fff`, 2 | **22,165: 2.6 / 24.7, 641** | 25,669: 5.3 / 34.0, 582 | 23,783: 4.3 / 29.7, 590 | 3,526,287 | 3 |
| `2d9a8184`, 3 | 12,056: 9.3 / 31.6, 1,074 | 11,125: 4.7 / 26.9, 1,008 | 10,313: 5.3 / 26.0, 1,028 | 1,993,941 | 2 |
| `27827fff`, 3 | 22,427: 2.7 / 26.1, 632 | **20,731: 1.7 / 21.0, 632** | **21,792: 2.3 / 23.3, 606** | 3,326,835 | 1 |

The median goodput of `27827fff` is 21,792 requests/s (20,496 to 22,165). `2d9a8184` passed one probe, at 10,324, and its other two searches found no rate: they narrowly failed at 10,314 and 10,313.
It therefore has no median, and the ratio of 2.1 is against its only passing probe. Three probes bound the goodput only coarsely.

21,792 is 71 to 76% of the two goodputs that the first table has with the ordinary gateways, where the target is 90%. Those runs had an earlier commit and a shorter search.
