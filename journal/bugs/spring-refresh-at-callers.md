# Spring: callers served old output after a refresh had returned

Found by a model tester. With a slow link, a caller's hit showed the previous configuration.

**Cause.** The refresh waited only for the local results.

**Fix.** It waits until every revoked result is acknowledged or its lease has passed.

**Test.** `StateTest.returnsFromRefreshOnlyAfterCallersHaveDroppedResults`, which failed before the fix.

**Cost.** A refresh takes a round trip to the callers, and up to one lease if one is unreachable.
