# A hit beside an uncached collation error

A model tester's random queries once gave an empty hit where the uncached query failed with SQLSTATE 42P22. It is not a bug of the cache.

**Cause.** The query joins two columns with conflicting collations. PostgreSQL raises that error only when it compares two such values. The plan decides
whether it does, and after `ANALYZE` the planner itself compares their most common values. In psql alone, such a query succeeds before `ANALYZE` and fails
after it, on the same rows.

**Check.** The tester's generator was biased towards such joins. In a first run, 53 of 38,000 answers were such hits, and no planner switch avoided the error.
A second run also removed the statistics: for each of its 7 cases in 44,000 answers, the uncached query then returned the hit's rows. The first run's one
other difference was a miss, whose `varchar = name` under a nondeterministic collation gives other rows in a hash join, in psql too.

**Fix.** None: each hit is the answer of an execution without the cache on the current rows. The manual now says that errors can depend on the plan.
