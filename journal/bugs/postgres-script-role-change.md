# A script's hidden role change skipped the invalidation

A model tester found it. `SELECT revoke_staff(); COMMIT` returned while revoked rows were still hits, if auto-commit was off, a transaction
was open, or a later statement failed.

**Cause.** The catalog was compared before and after such a text only on an idle auto-commit connection, and only if the text succeeded.

**Fix.** It is compared around every text or batch that can end a transaction, also after a failure, and around `COMMIT PREPARED`. If the text
begins inside a transaction, the store's record stands for the earlier catalog. The first fix borrowed a second connection for that, and a
model tester showed that concurrent transactions then deadlocked the pool.

**Tests.** `CatalogChangeTest.invalidatesResultsAfterScriptThatHidesRoleChange` and `scriptInTransactionNeedsNoSecondConnectionOfThePool`.

**Cost.** A text that commits and leaves a transaction open needs a second connection: a new one, or one of a pool of an unknown class.
