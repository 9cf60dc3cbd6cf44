# What the Spring starter costs

## The problem

On spring-petclinic-microservices at 85% reads, the cache halved the throughput, and endpoints without the annotation lost 14%.
`examples/spring-postgres/run.sh --benchmark` reproduces that. It runs the JPA example beside a copy that has no starter, store or
triggers, and alternates between them. All figures here are from PostgreSQL 15 on 3 cores, shared by every process and the client, of
a machine with a load average of 20 to 35. The speed of those cores varied by a factor of two, so only ratios and profile shares count.

Before any change, in CPU microseconds per request, without and with the cache:

| | Ratio of throughputs | Service | PostgreSQL | Store |
|---|--:|--:|--:|--:|
| No annotation | 0.72 to 0.94 | 293, 351 | 175, 213 | 5 |
| Miss | 0.13 to 0.21 | 243, 990 | 143, 1,323 | 50 |
| Write | 0.20 to 0.30 | 354, 994 | 333, 1,150 | 476 |

The wrong guess was that the agent's hooks made up the 14%. They were 3.3% of the service's samples. The largest part was a round trip
in the commit of every read-only transaction. The starter's own code was 15% of the service's share of a miss, so about 6% of the miss.
[sql-derivation.md](sql-derivation.md) covers the JDBC level.

## Each change alone

| Change | Before | After |
|---|--:|--:|
| No second JDBC proxy outside runs: its share of an unannotated request's samples | 3.7% | 0 |
| A listener of its own for thread-local events: the hooks' share of the same | 3.3% | 3.3% |
| Classes instead of names in the stack walk: its share of a hit's samples | 9.7% | 7.1% |
| `TrackingBudget`, misses only, requests/s in three alternating runs | 1,332, 1,296, 1,396 | 1,986, 2,485, 2,461 |
| The same at 50% reads | 1,788, 1,911, 1,717 | 1,812, 1,858, 1,900 |
| The same at 70% reads | 1,572, 1,790, 2,202 | 2,063, 1,816, 1,759 |

Those runs charged two hits for a tracked run. At 70% reads that lowered the hit rate from 62 to 43% and gained nothing. Tracking
adds about 750 µs to a miss and a hit saves about 800, so it now charges one. With the same Zipf distribution for reads and writes,
every key has the same share of writes; the budget's per-key part is for traffic that this benchmark lacks, and is only unit-tested.

The node's `ReuseFilter` could not do this job: it runs on the event loop at the save, after the queries have been tracked. A run
that is known not to be saved also no longer waits for that loop, which was not measured alone.

Not built: caching the stack walk's verdict (about 1.5% of all CPU time at 85% reads, and a wrong verdict would hide a return value
from `@PostAuthorize`), and recording the use of only those thread-locals that hold buffers (0.8% of the service).

## Result

At `25e0645`, with the changes at the JDBC level. Rates are medians of three alternating runs of 5 s.

| Workload | No cache, requests/s | Pulse Cache | Hits | Ratio of each run | Target |
|---|--:|--:|--:|--:|--:|
| No annotation | 3,766 | 3,290 | | 0.89, 0.78, 0.95 | 0.97 |
| Misses only | 3,718 | 1,746 | | 0.39, 0.47, 0.46 | 0.7 |
| Misses, all tracked (shadow mode) | 4,342 | 752 | | 0.15, 0.19, 0.19 | |
| Writes only | 2,732 | 1,003 | | 0.31, 0.37, 0.36 | 0.7 |
| 50% reads | 3,123 | 1,305 | 21% | 0.44, 0.38, 0.42 | 0.8 |
| 70% reads | 3,885 | 1,693 | 54% | 0.44, 0.38, 0.60 | 0.8 |
| 85% reads | 3,782 | 3,382 | 73% | 0.66, 0.89, 0.77 | 1.3 |
| 95% reads | 4,753 | 5,794 | 89% | 1.26, 1.22, 1.22 | 0.8 |
| 100% reads | 4,042 | 18,877 | 100% | 3.81, 4.84, 4.71 | 0.8 |
| The chain, 85% reads | 901 | 1,373 | 67% | 1.35, 1.52, 1.56 | 3 |

At 85% reads it had been 0.41 to 0.46. Every target below 95% reads is missed. Writes now decide: at 2.9 times their uncached cost,
the 15% of writes alone take about half of the uncached mix's time. The three store replicas share the service's cores here.

The row for shadow mode overstates a tracked miss. PostgreSQL takes 1,900 to 2,600 µs for one there, and 650 to 1,000 in normal mode,
for an unknown reason. A build without the budget reached 0.35 to 0.37 in normal mode.

## Overload filled the heap

The promise check's Spring services once ran out of 512 MiB, and were given 1 GiB. The cause is not in the cache. With virtual
threads, nothing but Tomcat's 8,192 connections bounds the requests in progress, and one that waits for a row lock holds 114 KiB
(132 with the starter, whose stacks are deeper). An idle connection holds 18 KiB.

| 8,000 writes to a locked row, 512 MiB | Outcome |
|---|---|
| Without the starter | `OutOfMemoryError` |
| With `ConcurrencyLimitFilter` | 184 MiB live; about 990 succeed, and the others get 503 |

A write barrier makes such waits likelier, so the starter sets the bound. Queueing in front of Tomcat's executor would refuse nothing,
but works only for Tomcat, and hits would wait behind the blocked writes. It was not built.
