# Spring: a query on Kotlin's dispatcher was not tracked

- **Found by:** a model tester's lead, which a run on real processes confirmed.
- **Symptom:** The result of a query in `runBlocking(Dispatchers.IO)` stayed a hit after an acknowledged write. So did a flag and the time that were read there.
- **Cause:** The dispatcher has its own queue and futures, so no hook saw the task. The check for I/O on unknown threads applies only once the method's thread has
  blocked, which a fast task avoids, and it covers no other input.
- **Fix:** A dispatch to Kotlin's scheduler prevents the save. For other schedulers, a direct `park`, `unpark` or `wait` outside the frameworks does so in a run
  without a tracked task.
- **Test:** `TaskTest.doesNotCacheResultOfUnknownScheduler`
- **Cost:** No hits with `Dispatchers.IO` or `Default`. A JDK executor's `asCoroutineDispatcher()` is tracked, and hits.
