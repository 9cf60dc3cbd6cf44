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

## First result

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
because that mode holds no grant of the schema, and so fetches the session for each query. The row has been removed. A build without
the budget reached 0.35 to 0.37 in normal mode.

## The bottleneck on eight cores

On an 8-core virtual machine with PostgreSQL 18, writes reached 0.28 to 0.34 and 85% reads 0.47 to 0.60 (two runs), with three cores idle. Samples of
`pg_stat_activity` showed why: 6.2 of the pool's 10 connections were idle in a transaction, against 2.6 without the cache. They waited for the
store's log. The three shared cores above had hidden that, since there CPU time ran out first. Barriers without a log entry
([unlogged-barriers.md](unlogged-barriers.md)) and shorter triggers raised the two ratios to 0.57 and 0.95. Nothing on the read side came near that gain.

The read side's candidates were then switched one at a time in one process on such a machine. Figures are requests/s: the median and quartiles of
7 to 15 alternating runs of 1 s. For tracked misses the budget is off.

| Variant | Tracked misses | 85% reads | Decision |
|---|--:|--:|---|
| No cache | 16,189 (15,646 to 16,540), just before | 14,258 (13,606 to 14,986) | |
| Reference | 5,889 (5,239 to 6,090) | 13,568 (13,284 to 14,601) | |
| With a savepoint around a key query that opens its transaction | 5,484 (4,951 to 5,792) | 13,829 (13,471 to 14,197) | Omit the savepoint. |
| Predicted keys (`64d7cbf`) | 5,838 (5,321 to 6,048) | 14,036 (13,442 to 14,499) | Removed |
| Predicted keys, and no `TrackingBudget` | | 13,245 (12,917 to 13,666) | Keep the budget. At 50% reads it gave 6,586 against 6,204. |
| Predicted keys, no wait for the save, and no stack walk | | 14,657 (13,983 to 15,050) | Only a bound: it loses `Cache-Status` and `@PostAuthorize`. |

**Predicted keys** remembered the keys that a join had needed for the same parameters, took those grants in one batch with the driving row's, and
compared them with the real keys inside the application's statement. That reaches the floor of round trips to PostgreSQL. The wrong guess was that
round trips are the cost: PostgreSQL took 261 µs per miss either way, since the key query still ran. Not running it at all, which is unsafe, had gained 18% on
three cores. The price was an unsaved miss after each change of a foreign key, and a retry whenever the embedded query failed.

Batching the grants of a request's *later* queries gains less here than the 15% in [sql-tracking-cost.md](sql-tracking-cost.md): a write revokes
one key, and the instance keeps the others. At 85% reads, 4,591 tracked misses waited for the store 5,402 times.

These were compared on the three shared cores, in five runs of 2 s, where a difference below 10% is noise:

| Variant | Before | After | Decision |
|---|--:|--:|---|
| Track one miss in 64, not in 16, while a method has too few hits (misses only) | 2,972 | 3,062 | Kept |
| Skip the key query once a key is blocked (85% reads) | 3,833 | 3,852 | Dropped |
| No coalescing of equal misses (85% reads) | 3,833 | 3,817 | Coalescing stays. |
| No session check, as a bound (85% reads) | 3,833 | 3,822 | Nothing to gain |

Three small changes were judged only by profiles. Skipping frameworks' thread-locals before any lookup left the starter and the tracker at 7% of an unannotated
request's samples in the service; its one timed comparison was 9% *slower*, within that noise. A regular expression for header names had been 1.3% of a hit.
A forwarded request no longer waits for the event loop to find its context.

Not built: depending on all rows of a joined table that is rarely written. It would gain at most that 18% of a miss, and one write would then empty the cache.

## Second result

Commit `4fcf674`, PostgreSQL 18, three alternating runs on an otherwise idle 8-core AMD EPYC virtual machine. The ideal cache is computed below.

| Workload | No cache, requests/s | Hits | Ratio in each run | Target | Ideal cache | CPU µs per request, without and with the cache |
|---|--:|--:|--:|---|--:|--:|
| Endpoints without the annotation | 10,075 | | 0.93, 0.93, 0.92 | 0.97, **not met** | 1 | 628, 676 |
| Misses only | 9,114 | 0% | 0.56, 0.78, 0.74 | 0.7, met in two runs | 1 | 700, 971 |
| Writes only | 4,887 | | 0.48, 0.46, 0.49 | 0.7, **not met** | 1 | 1,105, 2,525 |
| 50% reads | 5,501 | 2% | 0.51, 0.59, 0.55 | 0.8, **not met** | 1.2 | 1,062, 1,942 |
| 70% reads | 6,083 | 64% | 0.59, 0.59, 0.60 | 0.8, **not met** | 1.5 | 969, 1,614 |
| 85% reads | 7,156 | 81% | 0.90, 0.88, 0.94 | 1.3, **not met** | 2.2 | 836, 938 |
| 95% reads | 7,737 | 92% | 1.51, 1.45, 1.57 | 0.8, met | 3.9 | 788, 505 |
| Reads only | 8,767 | 100% | 6.92, 7.01, 6.87 | 0.8, met | 6.9 | 720, 118 |
| 85% reads, through the chain of three services | 1,676 | 79% | 2.08, 1.87, 1.83 | 3, **not met** | | 3,792, 1,922 |

This machine served about half as many uncached requests as the one above, and gave lower ratios: 0.48
against 0.57 for writes, and 0.90 against 0.95 at 85% reads, although hits had risen from 75 to 81%. So the gain over the first machine's 0.47 to 0.60 compares
different machines; the two versions were not alternated.

With a share *r* of reads and one distribution for reads and writes, a key's last access was a read with probability *r*, so no cache has a higher hit rate. In units of
an uncached read, a hit costs 0.145 and an uncached write 1.8.

| Computed ratio | 50% reads | 70% | 85% |
|---|--:|--:|--:|
| Misses and writes cost nothing extra | 1.18 | 1.51 | 2.23 |
| Misses cost nothing extra; writes cost what they do | 0.65 | 0.88 | 1.41 |
| Measured | 0.55 | 0.59 | 0.90 |

So the write alone excludes the target at 50%, and at 85% it leaves a miss about 1.5 times its uncached cost. A tracked miss costs 2.4 times as much CPU time (933 against
393 µs on the faster machine), and its profile has no hot spot. Of the service's samples on three cores, the starter has 15%, the event loop and its wake-ups 8%, the tracker 7%,
the protocol and runtime 4%, and the timers of timed waits about 4% more than without the cache. None of this project's methods has over 3%. Of a hit, the stack walk is 7%
and the key about 9%. An unannotated request pays 3.5% for the agent's hooks and the filters, and 3.4% for the JDBC proxies, which must see every commit.

The first attempt at this table ended with a 500 for one of the first 16 writes. By its time, and since the cached service logged no error, it came from the deployment
*without* the starter, whose log the script did not print. It did not recur in 26 cold starts; the script now prints that log.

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
