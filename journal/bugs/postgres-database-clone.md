# A clone of the database released a shared block

A model tester found it. Two services of one cluster used two databases of one server, one created with `TEMPLATE` from the other. At over
100 commits a second, a commit that took 4.5 s after its barrier left the old row as a hit. It was a regression.

**Cause.** A shared block had waited for every older transaction of the server. To stop it waiting for unrelated ones, `pulse.has_ended` counted
only those with a lock on `pulse.commit_guard` in the caller's database. The clone has the same id, so its instances resolve the same blocks,
and saw none.

**Fix.** A transaction's first tracked change takes a shared advisory lock on the installation's id, which counts in every database. Ignoring
only the lock's database would miss a clone by `pg_dump`, whose table has another oid.

**Test.** `BlockResolverTest.sharedBlockWaitsForTransactionInCloneOfTheDatabase`.

**Cost.** Schema version 5, in both databases. One lock for each tracked transaction; speed was not measured. As before, reads of two clones
invalidate each other's results.
