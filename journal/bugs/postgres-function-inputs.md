# Functions and operators with other inputs

A model tester found the first three. Each left a stale hit for good.

| Case | Cause | Fix |
|---|---|---|
| Nearest neighbors of pgvector | An approximate index makes the result depend on unselected rows, `VACUUM`, the index and its settings. | An ordering operator of an added index method is not cached, whether or not an index exists. A dependency on the whole table would have covered only the first input. |
| hstore's `populate_record` and `#=` | They are `IMMUTABLE`, but parse `'now'`. | Not cached. |
| `CREATE FUNCTION cents(prices)` | It hides the column in `cents(prices)`, and passed no barrier. | It must pass the barrier. So must a function of any row, and one with the name of a type, which hides a cast. |
| A `timetz` without a zone (the tester's lead, not reproduced) | It takes the offset of the current date. | A constant or parameter of that type is not cached. |

**Tests.** `ExtensionTest`, `SchemaMigrationTest.refusesDdlThatReplacesWhatNameMeans` and `ParameterTest.doesNotCacheTimeThatTakesTheCurrentOffset`. The script for pgvector required a hit, so its copy accepts a miss, and still compares every answer.

**Cost.** Those queries run uncached. pgvector's distance functions, which use no index, still hit.
