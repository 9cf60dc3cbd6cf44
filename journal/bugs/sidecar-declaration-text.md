# A declaration could name another row than its query

**Found** by a model tester. A body in ISO-8859-1, a literal with `%%` in the documented client, and `1e-7` cast to text each left
a stale hit.

**Cause.** In each case the declared text differed from what PostgreSQL received: by a substituted character, by the driver's
unescaping, or by the notation of a number.

**Fix.** A body that is not UTF-8 gets 400. The documented client applies Python's own `%` operator. A floating-point number is
tracked only if all drivers give it the same text.

**Test.** `PostgresOperationsTest.refusesADeclarationThatIsNotUtf8` and `numberWhoseTextDependsOnTheDriverIsNotTracked`. No test
runs the documented client.

**Cost.** A query with a parameter such as `100.0` is not cached unless that is sent as a string or an integer.
