# An update function ran on the rows of another table

- **Found by:** a model tester.
- **Symptom:** A release moved a function to a new table and kept its name. The old instances' updates got 200, and none changed what they read.
- **Cause:** Nothing compared the function's table at the store with the caller's.
- **Fix:** From cluster version 3, the store refuses a function that the caller declares for another table. The client refuses a key whose table has another type or version than the function's.
- **Test:** `RowEvolutionTest.storeRefusesFunctionThatItDeclaresForAnotherTable`, `UpdateVersionsTest.refusesKeyOfTableWithAnotherVersion`
- **Cost:** One comparison of names per update.

The first fix required the function's table to equal the key's. Nine of our own tests then failed, because they use one increment for several tables of counters, as applications may. Such a write now names the function's table among its part counts, where older replicas ignore it.
