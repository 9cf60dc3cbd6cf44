# The floor of a tracked write and miss, and four redesigns

**Problem.** The JPA example ran at 0.44 of its uncached rate with writes only, and at 0.81 with 85% reads; the targets are 0.8 and 1.3. Profiles had shown no hot spot
([spring-cost.md](spring-cost.md)), so four changes of the design were proposed. None reaches the targets with default settings. This entry measures the most that each could gain.

All figures are from PostgreSQL 15 on a virtual machine, with every process and the client on 6 exclusive cores unless a table says 8. The other cores were overloaded, and the speed of these varied by up to
a third between rounds. Variants were switched in one process and alternated in slices of about a second. An *unsafe* variant omits work that a real design would need, so it is an upper bound.

## The floor

| | Round trips to PostgreSQL, and to the store | CPU of the service, PostgreSQL and the store, µs |
|---|--:|--:|
| Write without the cache | 3, 0 | 403 + 287 |
| Floor of a tracked write | 3, 1 | about 590 + 350 + 60 |
| Tracked write, at the start | 4, 1 | 754 + 690 + 67 |
| Read without the cache | 3, 0 | 317 + 185 |
| Floor of a tracked miss | 3, 1 | about 550 + 235 + 30 |
| Tracked miss | 4, 1 | about 1,400 + 630 + 110 |

A write's floor adds three measured parts. The starter costs 12% of the service's time, the barrier 140 µs there and 50 µs in the store, and two empty triggers with a guard row
[61 µs](sql-tracking-cost.md#the-triggers). That is about 1,000 µs against 690, so **no design that keeps a trigger and a barrier for each write exceeds about 0.7**. Only not tracking the write can reach 0.8.

The two rows for a miss are estimates. Its floor adds the starter, one round trip to the store and one session check. Its cost is what remains of the 85% mix after the hits and writes. That remainder is inflated,
because in a mix each backend and each code path runs less often, with colder CPU caches. With writes at their floor and misses at theirs, the 85% mix would cost about 370 µs against 530, a ratio of 1.4. So the target
of 1.3 needs nearly the whole distance on both paths at once.

## 1. Keys from the parameters, and the barrier beside the statement

**Counterexample.** Hibernate sends `UPDATE products SET brand_id = ?, cents = ?, description = ? WHERE id = ?`. A list of the *old* brand's products must be invalidated too, and no parameter names that brand. The same holds for
every `DELETE` and cascade on a table with a second key column. So the keys can only be predicted, and each wrong prediction needs today's path after a refused commit.

A prototype with a perfect predictor remembered each row's keys. It sent the query for the catalog and the generation together with `COMMIT`. Writes only, 8 cores, the shorter triggers, median and range of 9 rounds:

| Variant | Writes a second | Share of the uncached rate |
|---|--:|--:|
| Without the cache | 7,507 (4,938 to 9,065) | |
| Reference | 4,072 (3,011 to 4,319) | 0.54 |
| Predicted keys, the barrier before the statement, and three round trips | 4,035 (2,556 to 4,615) | 0.54 |
| The same, never waiting for the barrier (unsafe) | 4,720 (3,039 to 4,881) | 0.63 |
| The reference, never waiting for the barrier (unsafe) | 4,349 (2,788 to 4,633) | 0.58 |
| The reference without any barrier (unsafe) | 4,340 (3,194 to 5,266) | 0.58 |

A real barrier beside the statement lies between the third and fourth rows, so it gains at most 16%. Not built.

Two other prototypes were 14 to 18% *slower* with one round trip fewer. Like the third row, they gave each transaction a fixed age, so the hottest row never shared its block. Unlike it, they waited for the store under
that row's lock. That is the likely cause, since the store's CPU time rose by half, but it was not isolated. The third row has the first of these handicaps too, so the fourth is the figure to trust.

## 2. Pipelining the extra round trip, and grants beside the query

For a write, the fourth and fifth rows above differ by exactly that round trip: 9%. A real design needs the keys before the commit, from a message of the trigger, and a savepoint so that a wrong assumption does not abort the
transaction. [The message alone](unlogged-barriers.md#measurements) had gained 2%. Not built.

For a miss, requesting the grant beside the query is unsafe. The query takes its snapshot; a writer passes its barrier, commits and releases it; then the grant arrives, and the old row is saved. A safe version would have the store prove that the key
had not changed since an earlier position. The bounds, at 85% reads:

| Variant | Requests a second | Rounds |
|---|--:|--:|
| Reference | 8,085 (7,357 to 8,500) | 9 |
| Grants beside the query (unsafe) | 7,983 (7,540 to 8,204) | 9 |
| Also no query for the join's keys (unsafe) | 8,431 (8,212 to 8,698) | 9 |

So the overlap gains nothing, and both together 4%. That also rules out remembering a join's keys under a further key that only changes of key columns would block.

## 3. No barrier without a cached reader, and no tracking where it does not pay

Skipping only the barrier is the last row of the first table: 0.58. A range without a reader still needs a block, or a reader could get a grant between the check and the commit.

Not tracking at all does reach the target. With the row trigger disabled, writes ran at 0.81 of the uncached rate (3,186 against 3,941 a second; 5 rounds, from 0.71 to 0.92). Without the query before the commit, which finds changes of roles, they ran at 0.89.
`pulse postgres untrack` and `track` already switch a table safely, so the manual now says when to use them.

**This candidate is not ruled out, but no automatic rule was built**, because the information for one is missing:

- "No reader holds a grant" is provable, but is false in the benchmark and in most services. One read leaves a grant until its row is written or evicted.
- The database, the store and the writer see the same traffic from a table that is only written, and from one whose unwritten rows give 100,000 hits a second at the callers. Suspending the second sends all those reads to the database at once.
- While a table is untracked, the database accepts writes that skip the barrier. A batch job would then work or fail depending on the load.

A sound rule needs every tier to report the time that its hits save to the sources beneath them, for example with its lease requests. That is the next design to try.

## 4. Logical decoding as a synchronous standby

Each case ran on PostgreSQL 15 and 18, with `synchronous_standby_names` naming a consumer that never acknowledged, and with a role that had only privileges on the table.

| Case | Is the change visible before the acknowledgement? |
|---|---|
| An ordinary commit | No. It waits. |
| The writer cancels that wait, as a driver's query timeout does | **Yes**, and the writer gets success with a warning. |
| `SET synchronous_commit = local` or `off`, which any role may run | **Yes**, at once. |
| The server restarts during the wait | **Yes**, after its recovery. |

Each "yes" is a completed or visible write without an invalidation, and nothing could refuse it. The design fails open, so it is ruled out. The stream also lacks the old value of a changed key column, unless the table has `REPLICA IDENTITY FULL`.

## What was built

**Shorter triggers.** Server CPU for a select, an update and the commit, from the backend's `schedstat`: the median of 3,000 transactions that alternate between the variants. Each row is one change alone.

| Variant | µs | Decision |
|---|--:|---|
| No trigger | 274 | |
| Before | 655 | |
| The check compares text instead of a SHA-256 digest | 610 | Kept. The digest is still sent and accepted, for other releases. |
| `SET CONSTRAINTS` only when the check fires early | 616 | Kept |
| The first change is recorded without a further call | 626 | Kept |
| The same, with the cluster's id as a constant in the trigger | 614 | Rejected: every attachment would have to generate all triggers again. |
| The catalog's counters are added without `unnest` | 643 | Kept |
| The first four changes together | 541 | |
| Also no deletion of the guard row | 494 | Rejected: the rows would need another cleaner. |

`SET CONSTRAINTS ALL IMMEDIATE` before a change makes the check fire inside the row trigger. No transaction commits inside a trigger, so a check that finds itself nested in one defers itself and queues another. Each check thus either passes, fails or leaves one
behind, and the last one is never nested.

The example with these triggers was alternated with the example before them, three times. Writes only ran at 1.10, 1.05 and 1.09 times the earlier rate, and PostgreSQL took 637 µs for a write instead of 712. At 85% reads the ratios
were 1.15, 0.95 and 1.15, which shows no certain gain. Both deployments were up to three times slower in that comparison than in the others, for an unknown reason, and the new one also had the shared poll and unrelated changes of the runtime.
Against the uncached service, separate runs gave 0.44 before and 0.47 after for writes, and 0.81 before and 0.78 after at 85% reads.

**Reads wait for the commit** (`8d7384a1`, removed). A read of a key that is being committed runs its query but cannot be saved. The store instead held such a read for up to 10 ms, if the key had been cached before that write. At 85% reads, hits rose from 81.3 to 82.6%,
and the rate from 7,912 (7,025 to 8,474) to 8,168 (7,650 to 8,559), in 11 rounds. The guess had been 14%, from assuming that all 4% of missing hits were such reads; only 2% were. Three percent does not repay holding a database connection during that wait.

Also without a measurable gain, in 5 rounds each: waits without a timer, not waiting for the save, and never releasing a group's member. In the chain, the largest part of the starter is still the stack walk, with 4% of the entry service.

## Result

[earlier-figures.md](earlier-figures.md#spring-boot) has the table. All three targets are missed.
