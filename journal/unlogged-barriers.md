# Barriers without a log entry

**Problem.** Tracked writes of the JPA example ran at a third of the untracked rate, with three of eight cores idle. Of the pool's ten connections,
6.2 were idle in a transaction, against 2.6 without the cache. A commit waited about 3.5 ms for its block to be replicated and synced. Its keys then stayed
blocked until a second entry, which cost hits too.

Wrong guess in [sql-tracking-cost.md](sql-tracking-cost.md): that the store's writes do not dominate. That came from three saturated cores, where latency is free.

## What the entry is for

A successor needs it twice: to go on blocking the keys of an open transaction, and to refuse their reclaim (R17). The second is easy to
miss. A holder whose invalidation timed out still has its entry, and only the history of changed keys shows that it is stale.

| Option | Outcome |
|---|---|
| No entry for a key that nobody holds | Unsafe. A successor would grant the key before the commit. |
| Unblock when the deletion arrives, and log it later | Not built. It returns the hits, but the commit waits as before. |
| One logged row per process; a successor blocks the whole database until earlier transactions end | Not built. With no history, every failover drops every result. |
| Keep a written key's row for some seconds, and switch it in memory | Not built. It gains nothing for inserts or new keys. |
| **Groups: one row per 150 ms, which the writer closes with the list of its keys** | Chosen (R22). |

The writer keeps the list, because it outlives the leader and knows each key before any leader does. Safety then needs no lease at the
leader that answers: a deposed one revokes its own grants, and its successor gives none.

The first sketch had a deadlock. Reclaims wait for the closing write, writes wait for the holders to retire their links, and those wait for
their reclaims. So the closing write passes no barrier. It needs none, since each member passed its own.

The price: if a busy writer and the leader fail together, nobody knows the keys, and every result of that database is dropped. Nothing of it is cached until the
transactions that were open have ended. So groups start only at 100 commits a second, where their three entries replace at least 30.

## Measurements

The JPA example with 16 connections and Zipf keys, on PostgreSQL 18 and an 8-core virtual machine. A switch selected each variant in one process, in three
alternating rounds of 3 s. The JVMs were still compiling, so compare within a round.

| Writes, as a share of the untracked rate | Rounds | CPU of service, PostgreSQL and store in round 3, µs |
|---|--:|--:|
| Untracked | 1 | 966, 692, 0 |
| A logged block each | 0.37, 0.41, 0.37 | 2,276, 1,597, 890 |
| **Groups** | 0.48, 0.60, 0.56 | 1,665, 1,392, 163 |
| Groups, and the trigger sends the keys in a message, which saves a round trip | 0.49, 0.61, 0.57 | 1,635, 1,415, 185 |
| Unsafe bound: no barrier | 0.64, 0.73, 0.66 | 1,357, 1,365, 30 |
| Unsafe bound: only the starter and the triggers | 0.77, 0.90, 0.72 | 1,210, 1,268, 30 |

So sharing one barrier among concurrent commits could gain at most the step to the first bound, and computing the keys while the statements run gains
nothing. The triggers were the largest remaining cost; [sql-tracking-cost.md](sql-tracking-cost.md#the-triggers) has that work.

A second machine ran the cheaper triggers. Its speed varied by a factor of two within a minute, so only the hits and the first row's distance are reliable.

| Variant | Writes a second | Requests a second at 85% reads | Hits | Eight writers of one row, share of untracked |
|---|--:|--:|--:|--:|
| Untracked | 3,680, 4,012, 4,858 | 8,034, 6,471, 8,197 | | |
| Logged blocks | 1,490, 1,279, 1,601 | 4,791, 4,653, 4,065 | 64 to 66% | |
| Groups; a row's block is shared from 4 consecutive writes | 2,916, 3,240, 2,573 | 6,715, 8,900, 5,306 | 67 to 69% | |
| **The same from 16** | 2,610, 4,165, 2,014 | 5,663, 10,693, 5,491 | 72 to 74% | 0.52, 0.57, 0.36, 0.39, 0.52 |
| Never shared | 2,891, 2,652, 2,344 | 5,243, 5,570, 4,968 | 72% | 0.38, 0.37, 0.39, 0.33, 0.40 |

Wrong guess: groups would make shared blocks unnecessary. A round trip under the row lock still costs a quarter of that row's rate.

## Checks

The promise check wrote 15 times a second per process, so it would never have opened a group; `--frequent-commits` adds 260 writes a second. On three cores
it gave no wrong answer, but failed: cold JVMs completed only 120 writes a second, and 27 requests timed out in the pool without a fault. On the eight cores that it
asks for, it passed with 318,366 requests, of which 63,467 were writes.
A later run on three cores, which also crashed a writer together with the leader, failed in the same way (53 requests), again with no wrong answer in 254,518.
