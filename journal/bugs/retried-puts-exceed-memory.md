# Retried puts exceeded the handler's memory limit

- **Found by:** a model tester, in [the fix for custom codecs](custom-codec-erases-fields.md).
- **Symptom:** With 256 MiB of heap, a handler that overwrote 60 rows of 200 kB through a custom codec failed at its limit of 32 MiB. Commit b98583b applied them.
- **Cause:** Each put counted four times: the refused attempt, the stored row, its decoded copy, and the second attempt.
- **Fix:** The run frees the refused attempt before it reads the row, and the row before it sends again. An attempt that may have had an effect is kept.
- **Test:** `RetryMemoryTest`
- **Cost:** One amortized pass over the run's calls.
- **Still open:** The rows that parallel puts or one batch replace must fit the limit together, even if the new values are small (`RetryKnownIssuesTest`). Nothing is lost, and puts that are joined one at a time succeed. The writer learns a row's size only from its response, so only reading one row at a time would be safe; that made [3,000 parallel puts time out](custom-codec-puts-regress.md).
