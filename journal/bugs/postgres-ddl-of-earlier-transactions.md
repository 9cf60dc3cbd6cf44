# DDL of a transaction that was open during `install` or `track` skipped the barrier

- **Found by:** model testers (the first two cases), and a model developer who read how the server looks up event triggers (the third).

| Case | Effect | Cause |
|---|---|---|
| A transaction's first write and its DDL fall within the run of `install`. | Stale for good | The first `track` waited only for ids below the installer's. |
| An open transaction has created a table, and the one that it hides is tracked, or created as a view, afterwards. | Stale until the poll | DDL was judged when it ran, not when it committed. |
| A transaction has only read, and is idle during `install` and `track`. Its next statement is DDL, even `ALTER TABLE` of the tracked table. | Stale for good | The server looks up event triggers before the statement takes a lock, and only a lock makes it read the invalidations. Seen in psql on 15 and 18. |

- **Fix:** One rule at the reader: `pulse.begin_analysis` analyzes no statement while such a transaction is open, and the miss names its process. No plan
  means no cached result, so the commit has nothing to invalidate. `install` records the open transactions when it creates the event triggers, before and after its
  commit. DDL on a relation takes a shared advisory lock on its name and schema, which `pg_locks` shows although the relation is invisible. It takes that lock
  before it looks for a relation to hide, so either it sees that relation and needs the barrier, or the analysis sees the lock.
- **Deleted:** the wait of the first `track` for earlier writers, and its failure after 20 s.

| Option | Why not |
|---|---|
| Make `track` wait for every earlier transaction | It would fail beside `pg_dump`, or a pool that idles in a transaction. |
| Make `track` wait for the lock on the name | Two migrations that create and track a table of one name in two schemas would deadlock. |
| Judge DDL again in a deferred trigger | The commit would need a lock that `track` holds, so unrelated DDL would wait for open migrations. |
| Refuse analysis while any DDL from an earlier schema version is open | It needs no names, but a long backfill would end all hits at the next unrelated migration, and a new view changes no version. |

- **Tests:** `SchemaMigrationTest.cachesNothingWhileTransactionFromBeforeInstallationIsOpen` and `cachesNothingThatOpenMigrationWillHide`; all four cases fail
  without the fix. The first replaces the case of `trackingOfFirstTableWaitsForOpenDdl` that expected the deleted wait, and also checks the answer.
- **Cost:** A session that stays in one transaction from before the first `install` prevents all hits. DDL takes one more lock for each table or view. Each
  analysis reads `pg_locks` once more; a hit or a known statement pays nothing. Any role can take such an advisory lock, and so keep new statements from being cached.

## An installation inside a longer transaction

`install` recorded the open transactions before and just after its own statement. That missed those that began before a caller's own `COMMIT`, or before an installer that then crashed had run its second statement.

- **Fix:** The installation leaves a row in `pulse.unrecorded_installations`, and no statement is analyzed while that exists. It is replaced by the list of open transactions once the installer's lock has gone:
  by the installer's next statement, or else by a service's next renewal of the lease. The recording before the commit is deleted.
- **Rejected:** A deferred trigger still runs before the commit. Refusing a connection without auto-commit would break migrations that install the schema. Recording when a cluster first binds would
  wait for transactions that began long after the installation.
- **Test:** `SchemaMigrationTest.cachesNothingWhileTransactionFromBeforeCommitOfInstallationIsOpen`

## A prepared transaction and a restart

A model tester prepared DDL before `install`, and restarted the server. Caching began, and `COMMIT PREPARED` left stale hits, because a restart replaces the recorded virtual ids.

- **Fix:** The record of earlier transactions is durable, and each renewal of the lease removes those that have ended. While it has an entry, a prepared transaction from before a restart could be that one, so no statement is analyzed.
- **Tried:** Analyzing nothing beside any such prepared transaction. `BlockResolverTest.blockOfPreparedTransactionOutlastsRestart` then failed, since it requires hits for the other rows.
- **Test:** `SchemaMigrationTest.cachesNothingWhileDdlFromBeforeInstallationStaysPreparedAcrossCrash`
- **Cost:** A renewal writes while the record has entries.
