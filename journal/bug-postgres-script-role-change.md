# A script's hidden role change skipped the invalidation

A model tester found it. `SELECT revoke_staff(); COMMIT` returned while revoked rows were still hits, if auto-commit was off, a transaction
was open, or a later statement failed.

**Cause.** The catalog was compared before and after such a text only on an idle auto-commit connection, and only if the text succeeded.

**Fix.** It is compared around every text or batch that can end a transaction, also after a failure, and around `COMMIT PREPARED`. While the
connection has an open or failed transaction, a second one does that.

**Test.** `CatalogChangeTest.invalidatesResultsAfterScriptThatHidesRoleChange`.

**Cost.** Inside a transaction, such a text needs a second connection of the pool.
