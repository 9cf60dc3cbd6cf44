# A blocked log stopped a process

- **Found by:** a model tester.
- **Symptom:** With nothing reading standard error, a shard or gateway hung and ignored SIGTERM.
- **Cause:** Event loops wrote the log themselves.
- **Fix:** `NonBlockingStream` buffers 1 MiB and drops the rest.
- **Test:** `ForegroundProcessTest.servesAndDrainsWhileNothingReadsItsLog`
- **Cost:** SIGKILL can lose the last lines.
