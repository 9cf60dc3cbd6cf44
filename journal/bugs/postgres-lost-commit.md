# A commit that a promoted standby lacked stayed a hit

A model tester found it. The primary was stopped and a lagging standby promoted. With an exhausted pool, the lost value was a hit for 9 s,
and still for 1.1 s once hits ended 2 s after the last poll.

**Cause.** Only the poll noticed that the server had gone, and it needs a connection of the pool.

**Fix.** An instance that caches reads from one idle connection outside its pool. The server closes it when it stops, which drops the
results before a promotion can complete.

**Open.** If the old primary still runs, or is cut off without closing its connections, hits continue until a poll shows the new server
or for 2 s. Nothing reaches the instance in that time, so only a query for each hit could end them sooner. The same holds behind a pooler,
and for a pool from which no unpooled connection can be obtained.

**Tests.** `ConnectionTest.hitsEndBeforePromotionAlthoughThePoolIsExhausted`; the 2 s bound in `PromotionTest`. The tester's
script ran with a plain `HikariDataSource`.

**Cost.** One more connection, thread and query a second for each instance that caches. Terminating that session drops the instance's results.
