# A late poll recorded an earlier catalog

`CatalogChangeTest.invalidatesResultsAfterScriptThatHidesRoleChange` failed once, and the failure had been judged harmless.

**Cause.** A poll took its snapshot before a script changed a role, and wrote its server id to the store after the script had written the new one. Until the next poll, an instance could then accept its earlier session and plans again.

**Fix.** If the store's record differs from a fetched session, the instance asks the database again, and keeps a record that is current. The write compares the record that was read before that query.

**Test.** `CatalogChangeTest.delayedPollDoesNotReplaceRecordOfLaterChange` delays the poll with a lock.

**Cost.** One more query for each instance that notices a change.
