# A role change after `CREATE INDEX CONCURRENTLY` skipped the barrier

A model tester found it. On a wrapped auto-commit connection, `CREATE INDEX CONCURRENTLY ...; REVOKE reader FROM application` returned, and hits
continued until the poll.

**Cause.** A text that the server rejects in a transaction runs again without one. That run lacked the comparison of the catalog that follows
every other text that commits by itself.

**Fix.** It has that comparison too.

**Test.** `CatalogChangeTest.invalidatesResultsAfterScriptThatHidesRoleChange`.

**Cost.** Four more queries around `VACUUM` and the like.
