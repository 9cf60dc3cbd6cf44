# One poller for each database

**Problem.** Every instance polled its database four times a second, with two transactions each time, and pinged an idle connection once a second.
2,500 idle instances would send about 22,500 transactions a second, and each poll hashes the role catalogs. Every instance also scanned the store for abandoned blocks.

## What a poll is for

It renews the instance's 2 s confirmation, on which `pulse postgres detach` and the bound after a promotion rely. It reads the store's lease. It also notices a new
server, a changed catalog, and a pool that has begun to lead elsewhere. Only the last belongs to one instance.

| Option | Outcome |
|---|---|
| The store polls | Rejected. The store would need a driver and credentials. |
| The poller holds a lease, and invalidates every result when it fails | Rejected. A dead poller invalidates nothing, so followers need a timeout of their own anyway. |
| Followers hold a grant on a heartbeat row | Rejected. Four barriers a second would each wait for 2,500 holders, so one paused instance would stop the heartbeat for a lease. |
| The poller writes its wall-clock time | Rejected. The protocol assumes no synchronized clocks. |
| **Followers read a numbered report, and poll by themselves in every other case** | Chosen. |

## Why it is safe

A report can do only one thing: it replaces an own poll that would have changed nothing. A follower accepts it only if it names the state that the follower's last own poll showed,
and that every later connection of the follower showed too. Every change, failure and disagreement is handled by an own poll, with the code that handled it before.

The follower needs a time on its own clock that precedes the poll. Each write increments the row's number by compare-and-set, and reports a poll that began after the previous write had applied.
If a read that began at time *t* returned *n*, then *n* + 1 applied after *t*, and the poll of *n* + 2 began later still. So *t* is such a time. A poller that pauses between its poll and
its write gains nothing by that: its report is dated by reads that preceded the previous one. Two pollers cannot both write, and nothing depends on which of them does.

A confirmation is therefore 0.5 to 1 s old. At 1.4 s the follower polls by itself, which leaves 0.6 s before it drops its results. The price is that smaller margin: a follower with an exhausted pool
used to get 1.5 s for a borrower's poll, and now gets 0.6 s if the poller fails at the same time and nobody takes over.

## What stays in each instance

- **The idle connection** that the server closes when it stops. Moving it to the poller would have turned "hits end at once" into "unless the poller has just failed". Its ping now comes every 15 s,
  or at half of `idle_session_timeout`.
- **The poll of any pool of another class** than HikariCP's or the driver's. A routing data source can be switched to another server in one instance, and only its own poll shows that.
- **The poll during a slow commit**, which is how an instance learns that waiting commits have exhausted its pool.

A takeover first made followers lose their lease on paper. The new poller would have waited 2 s before it advanced the generation, as any instance does that did not advance last. With the takeover and the
followers' older timestamps, that used up the 5 s. A takeover now advances at once.

## Measurements

`PollBenchmark`, PostgreSQL 15, one run on a loaded machine. The rate is that of `pg_stat_database` over 15 s.

| Idle instances | Transactions a second before | After |
|--:|--:|--:|
| 4 | 33 | 10.1 |
| 40 | 323 | 10.2 |

The server did not count the pings, which read no table. They used to add one a second for each instance, and now add one for each instance and 15 s, so 167 a second at 2,500 instances. The store gets four writes a second, and four reads from each instance in
place of one scan: 10,000 reads a second at that size, on the database's shard.

With 40 instances, the poller was blocked three times and closed three times. Each time, exactly one other instance queried the database in the next 6 s, and every instance kept its result.
