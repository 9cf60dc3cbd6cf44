# The write queue's limit left out schemas

- **Found by:** a model tester, by reading. No process was seen to run out of memory.
- **Symptom:** A waiting put with a schema of 50 kB counted as about 400 bytes.
- **Cause:** `PendingWrite` counted only keys and values.
- **Fix:** It counts each schema of a request once.
- **Test:** `WriteQueuesTest.countsEachSchemaOfAWriteOnce`
- **Cost:** Fewer puts of wide types fit a full queue.
