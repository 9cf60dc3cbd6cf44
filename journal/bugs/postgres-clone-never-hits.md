# A database and its clone drop each other's results

A model tester found it. Two services of one cluster read a database and its clone in turn, and had no hit in 100 reads. Every answer was right.

**Cause.** A clone has the installation's id. The store records one server for that id, and a miss on another one replaces the record, which
invalidates every result. That is how a restore or a promotion is handled.

**Open.** A clone that runs beside the original has the same contents as a restore that replaces it. An id that includes the database's oid would
separate both cases. After a restore into another database, commits would then revoke other keys than those of the earlier results, which would be
stale hits on every instance that has not yet seen the new database. Only the operator knows which case it is, and declares a separate database
by installing the schema `pulse` anew in the clone.

**Tests.** `PostgresKnownIssuesTest.cachesDatabaseBesideItsClone`; the remedy in `AttachmentTest.cachesDatabaseBesideCloneWithItsOwnInstallation`.
