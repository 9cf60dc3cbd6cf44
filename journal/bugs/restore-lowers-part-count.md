# A restore lowered the count of an empty table

**Found by** a model tester. Writes then failed.

**Cause.** The lowest recorded count won.

**Fix.** The store's count wins.

**Test.** `RestoreTest.restoreKeepsTheCountOfATableThatIsEmptyInTheBackup`.

**Cost.** Not measured.
