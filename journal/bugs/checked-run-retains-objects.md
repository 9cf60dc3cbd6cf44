# A checked run retained every object that it allocated

- **Found by:** a model that read the code.
- **Symptom:** A loop over 10,000 temporary objects of 50 kB threw `OutOfMemoryError` only in a checked run.
- **Cause:** `AllocatedObjects` referred to them strongly, and so did the map of the values that lambdas had captured.
- **Fix:** Both refer to them weakly, and remove cleared references whenever their list has doubled.
- **Test:** `CheckedRunTest.doesNotRetainTemporaryObjects`, `AllocatedObjectsTest`
- **Cost:** See [the measurements](../checks-each-use.md#costs).
