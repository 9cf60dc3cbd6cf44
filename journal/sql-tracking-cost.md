# The cost of a tracked miss and write

**Problem.** With 85% reads, the cache halved a JPA service's throughput. The target for misses and for writes is 0.7 of the untracked rate.
This entry has the first attempts, and [unlogged-barriers.md](unlogged-barriers.md) the largest gain for writes.

`EntityBenchmark` loads an entity with three queries in one transaction, the last a join on a foreign key. A write then updates one row.
PostgreSQL 15, three store replicas and 16 clients share three cores of a machine with a load average of 20 to 30. With schema version 2,
misses reached 0.10 to 0.14 of the untracked rate, writes 0.29 to 0.46, and eight writers of one row 0.33 to 0.61.

## The floor

| Round trips to PostgreSQL, and to the store | Untracked | Version 2 | Now | Floor |
|---|--:|--:|--:|--:|
| Miss | 4, 0 | 9, 3 | 5, 3 | 4, 1 |
| Write | 5, 0 | 7, 1 | 6, 1 | 5, 1 |

A write also deletes its block in the background. A grant must precede the snapshot and a block the commit, so the store's share cannot be 0.

## Each change alone

Commit `8a1a4ac` switches one variant at a time in one process. Calls a second: median and range of five alternating rounds of 2 s.

| Misses | Rate | Decision |
|---|--:|---|
| Untracked | 9,076 (5,828 to 11,150) | |
| Reference | 2,922 (2,315 to 3,658) | |
| Session fetched before each query | 1,184 (1,042 to 1,234) | Assume it. This fetch costs more than version 2's. |
| Keys from the server | 2,150 (1,842 to 2,481) | Hash in the JVM |
| No cache of parsed texts | 3,068 (2,414 to 3,669) | No gain shown here; kept, as lexing was 2.7% of a Spring service's profile |
| A query before a read-only commit | 2,893 (2,417 to 3,152) | Within the noise; omitted, since unannotated reads pay it too |
| One full check per transaction | 3,748 (2,792 to 4,502) | Kept |
| All predictable grants with the first query | 3,361 (2,702 to 4,454) | Removed. This had a perfect predictor; a wrong prediction adds a dependency. |

| Writes | Zipf keys | Eight writers, one row | Decision |
|---|--:|--:|---|
| Untracked | 4,153 (3,589 to 4,266) | 1,539 (1,469 to 1,768) | |
| Reference | 1,770 (1,444 to 1,847) | 811 (736 to 863) | |
| The reference again | 1,668 (1,524 to 2,022) | 822 (718 to 840) | Shows the noise |
| Keys returned with the update | 1,409 (1,325 to 1,601) | 915 (896 to 929) | Removed. The loss is unexplained, and recurred in a second run. |
| Deletions batched for 5 ms | 1,808 (1,462 to 2,053) | 813 (748 to 877) | Removed |
| The same, and one barrier for concurrent commits | 1,596 (1,339 to 1,994) | 804 (784 to 872) | Removed |

In a separate run, calling `pulse.get_changes` at each commit gave 1,342 (999 to 1,713) against 1,694 (1,229 to 2,152) without.

Wrong guess: the store's two writes dominate a commit. The store already batches its log, and its threads had under a quarter of the JVM's
samples. A shared barrier would also let one stuck key delay unrelated commits.

## The check itself

Selects by key a second, pgbench with three clients; about 29,000 without a check.

| Check | Rate |
|---|--:|
| Version 2 | 14,000 |
| Twenty values joined by `concat_ws` in a `STABLE` SQL function | 14,500 |
| An array of settings, inlined into a PL/pgSQL function | 20,500 |
| Only the standby and the transaction id | No measurable cost |

A `STABLE` SQL function that calls the volatile `pg_is_in_recovery` is not inlined, and is then planned in every transaction. The first
version had that mistake; `perf` showed `pg_strtok`.

The JVM computes PostgreSQL's own hash, so keys and triggers did not change. A simpler key would have needed a migration during which old
readers used wrong keys.

## Result

| Workload | Share of the untracked rate, by round |
|---|--:|
| Misses | 0.37, 0.37, 0.45 |
| Writes | 0.45, 0.44, 0.42 |
| 85% reads | 1.07, 0.99, 1.01 |
| Eight writers, one row | 0.49, 0.50, 0.43 |

## What is left

The query for a join's keys could run inside the application's statement, and count if those grants were held beforehand.
[That gained nothing](spring-cost.md#the-bottleneck-on-eight-cores).

## The triggers

Server CPU per transaction of a select and an update, from the backend's `schedstat`: the median of 1,501, on PostgreSQL 15 and a loaded machine. The variants
alternate after each transaction, so CPU caches are as cold as with a pool. Each column is one run.

| Variant | µs | µs |
|---|--:|--:|
| No trigger | 526 | 521 |
| An empty row trigger | 547 | |
| The floor: it inserts a guard row, whose deferred trigger is empty | 581 | 582 |
| Before, with the query for the keys and the confirmation | 1,010 | 1,033 |
| Assignments in place of `PERFORM` | 982 | |
| Also no subtransaction, and no read of the installation | 946 | |
| Only a simpler query for the keys | | 986 |
| **Kept:** that query, assignments, a short path for the first change, no random guard id and no `SET search_path` | | 902 |
| Also without deleting the guard row | | 880 |
| Also without `SET CONSTRAINTS` | | 834 |

Wrong guess: the guard row is the cost. It is 35 µs. The rest is spread over about 75 function calls, each of which PL/pgSQL initializes again in every
transaction; with 15 transactions between switches, no single removal showed more than 30 µs, apart from the whole check. A trigger in C would come near the floor, but hosted
databases do not load one. The last two rows were not kept: guard rows would need another cleaner, and `SET CONSTRAINTS ALL IMMEDIATE` before a change would
need a second, queued check.

Eight writers of one row then reached 0.41 to 0.61 of the untracked rate, with a median of 0.50 (15 rounds of 1 s, PostgreSQL 18, three cores). The row lock is
held 0.85 ms longer: about 0.4 ms of this server time, and the round trip for the keys.
