# A role that may only read could stop every tracked commit

- **Found by:** a model developer, as the remainder of [an earlier fix](postgres-unprivileged-role.md).
- **Symptom:** An analyst's role with `SELECT` on one tracked table called `pulse.advance_generation`. The cluster then counted as a copy, and every commit was refused.
- **Cause:** A read-only service must advance the generation too, and its privileges are those of the analyst.
- **Fix:** The cluster keeps a random key in its store, and sends it with each advance and binding. An advance leaves the key's hash in a sequence, and later calls need the
  key, or `UPDATE` on `pulse.generation`. An advance without a key clears the hash, so `attach` of any release resets it with no step of its own. The key is created only from
  cluster version 3, since a service of the previous release cannot send it; after that, its presence in the store decides. It is a bound parameter, because
  `pg_stat_activity` shows the text, and hashed, because `pg_read_all_data` reads sequences.

| Option | Why not |
|---|---|
| Require a privilege to write, or a grant | A sidecar's role usually only reads. It would lose its hits, and after a restart of the store its application's commits. |
| Let the cluster tell a forged generation by a signature, and overtake it | The role could forge one after another, or overwrite a real copy's. |
| Let read-only services follow a writer's lease | They would have no hits while no writer runs. |

- **A mistake found by reading:** the commit check calls `pulse.bind_cluster` while the binding has no cluster, which is also so after a detach. A commit that raced the detach would have
  been refused for lack of the key, so the check now skips that call.
- **A regression, found by a model tester:** With `preferQueryMode=simple`, the driver ran each statement of the binding as a transaction, so the key was lost, and an instance with a longer lease never cached. The binding is now one explicit transaction.
- **Tests:** `PrivilegeTest.refusesReaderWithoutServiceKey`, which was an expected failure, and `readOnlyServiceCachesAfterAnotherHasShownTheKey`. The tests of the
  privileges now clear the hash first, since the key would decide otherwise.
- **Remainder:** Until the first service has used a newly installed or attached database, and before the finalization, a reader can still do it
  (`PostgresKnownIssuesTest.commitsAfterReadOnlyRoleBindsUnusedDatabase`). The database then has nothing by which to tell the two apart.
- **Cost:** One more read of the store per advance, about one a second for each database. The key replaces the query of privileges.
