# A blocked handler kept every read that shared it

- **Found by:** a model tester.
- **Symptom:** One popular request waited for an outside system that hung. The gateway refused nothing, and exited with `OutOfMemoryError` after 34 to 219 s.
- **Cause:** Each run kept the reads of 1.6 s, also after their timeouts, and each read kept its closed connection. The limit counted runs.
- **Fix:** A run that passes its deadline releases all reads but the first, and an answered request drops its connection.
- **Test:** `RetainedMemoryTest.blockedHandlerRetainsOnlyItsFirstRead`
- **Cost:** None. A late result is still saved.
