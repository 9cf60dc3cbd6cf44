# A join from a composite key lost a dependency

A model tester found it. A query by `(shop, shelf)` with two levels of joins stayed stale, without any fault: 29 of 569 reads beside a writer of other shelves.

**Cause.** Each key query read all rows of one column, with a limit of 1,001, but only the composite key was granted. Ungranted rows could appear between two stages, and push the selected row past the limit.
The [design's argument](../postgres-composite-keys.md), "too much, but never too little", overlooked the limit.

**Fix.** A key query filters by every part of the composite key, so it reads only granted rows. The parts have no limit: with too many combinations the one column is granted, and the query still reads all of them.
Granting the one column whenever it drives a join would also be safe, but gives up what composite keys are for.

**Tests.** `CompositeKeyTest.joinOfTwoLevelsKeepsItsDependencyWhileOtherRowsAreInserted` and `joinDependsOnEveryRowThatThePartsSelect`.

**Cost.** None: such a join now has fewer dependencies. If the role cannot read a part outside a view, the joined table is a dependency as a whole.
