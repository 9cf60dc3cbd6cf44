# Late task clears the instance

- **Found by:** a model tester, in the fix for cached fallbacks.
- **Symptom:** With 100,000 cached entries, an endpoint whose task used the context after the handler had returned made 297 of 300 reads of another endpoint fail.
- **Cause:** Each such use revoked one result through `clear`, which scans every entry and keeps all running handlers from being saved.
- **Fix:** The read set remembers its result, and `CacheManager.revokeResult` revokes only that.
- **Test:** `AbandonedWorkTest.lateUseOfContextLetsOtherRunningHandlersBeSaved`.
- **Cost:** None.
