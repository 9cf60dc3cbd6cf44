# One cluster per database, and what happens when it is down

**Problem.** A writer that used another cluster than the readers got "Committed", and the readers stale hits. With the store down, reads
and commits waited 5 s each and exhausted the pool, and no command restored writes. A promoted standby that lacked commits left their
results cached. Options without figures were reasoned about, not built.

## Identity

The cluster's name does not identify it: two `pulse up` of one file share it. A random id in a store row does. The database records the id
of the first cluster that uses it, and the commit check compares it with the receipt.

The same row holds a server id, and every result depends on the row. The timeline was the first candidate, but a restored disk snapshot
keeps its timeline. The postmaster's start time covers promotions and such restores alike. The price is that an ordinary restart also
empties the cache, just when the database is cold.

## Detaching

The command must lift the barrier without an answer from the cluster, and cannot tell a cluster that is down from one that it cannot
reach.

| Option | Fault |
|---|---|
| Wait one lease after failing to reach the store | The cluster may be healthy on the other side of a partition, and serve hits for good. |
| Let any instance that sees the flag revoke through the store | The same, if that side cannot reach the database. |
| Let every result expire after some seconds | It costs hits all the time. |
| **The instances hold a lease from the database** | Chosen. Hits end 10 s after the database stops answering; before, they outlasted its outage. |

Both a poll and every tracked query renew the lease, so a busy pool does not drop the cache. Five seconds would shorten the command, but a
lock queue of that length would then empty the cache of a database that is already overloaded.

Attaching must exclude a transaction that saw "detached" and commits later, also one whose `REPEATABLE READ` snapshot is old. `SELECT ...
FOR SHARE` in the commit check would do that with a multixact per commit. `TRUNCATE` of the one-row table costs writers nothing: it waits for
those that have read the row, and older snapshots find the table empty and are refused.

## Failing fast

A circuit breaker opens when a store read takes 1 s. Reads then skip the store. Commits keep waiting until it has been open for 3 s,
because an election takes up to 2 s and they used to survive one.

## Eight writers on one row

A writer holds its row lock while it waits for the store, so the writers of a row pay that wait one after another. Passing the barrier
before the lock is impossible, since only the trigger knows the keys. Instead, consecutive transactions with the same keys share a block.

Whoever deletes an abandoned shared block has to know that all its transactions have ended, without a store write for each. A deadline
that the database checks would trust its wall clock. So transactions join only for 200 ms by the writer's monotonic clock; a resolver that
has seen the block for 1 s draws a transaction id, and waits until all earlier ones have ended. Sharing starts at the fourth write
without a pause, so a row that is written 20 times a second is still cached between writes.

Commits a second, eight threads of one process, three rounds each, on three cores of a machine with a load average of 20 to 35 (rough):

| Step | Tracked | Untracked |
|---|--:|--:|
| 1cdd00b | 166 to 209 | 1,151 to 1,261 |
| Shared blocks of 100 ms; three round trips between the update and the commit | 322 to 427 | not comparable (auto-commit) |
| The confirmation travels with `COMMIT`, and `get_changes` joins three one-row sources | 75 to 84 | 1,242 to 1,347 |
| The same without that join | 472 to 533 | 1,298 to 1,409 |
| A joining transaction reads only its keys, by a built-in function; blocks of 200 ms | 610 to 708 | 1,351 to 1,413 |
| The same under a load average of 46 | 475 to 500 | 781 to 1,143 |

The target was half of untracked. The rounds of the final code gave 43% to 61%, most of them about 45%, so it is not reliably met here. Renewing the
block takes 3% of the time.

The join was a mistake worth knowing: the tables have no statistics, the estimate of their product turned on JIT compilation, and each
call took 8 ms. What remains under the lock is one round trip and 0.19 ms of server CPU (0.085 ms in the trigger). Sending `COMMIT`
speculatively would save that round trip, but each wrong guess would be an error in the server's log.

A transaction that changes the hot row and also inserts a new one has other keys each time, and gains nothing.
