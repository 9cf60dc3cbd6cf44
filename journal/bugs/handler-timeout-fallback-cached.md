# Handler timeout fallback cached

- **Found by:** a model tester.
- **Symptom:** The fallback after a handler's own timeout became a hit.
- **Cause:** A join on any thread counted as the handler's.
- **Fix:** `ConcurrentWork` prevents the save after a delay on another thread; a late use of the context revokes the result.
- **Test:** `AbandonedWorkTest`.
- **Cost:** Such handlers are cached one run later. Speed was not measured.
