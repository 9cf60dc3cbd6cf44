# Off and shadow share runs

- **Found by:** a model tester.
- **Symptom:** Concurrent calls shared a run in the modes `off` and `shadow`, and after a caught error.
- **Cause:** The coalescer shared every outcome not declared nondeterministic.
- **Fix:** It shares no disabled, expired or fallback outcome.
- **Test:** `RunSharingTest`.
- **Cost:** More handler runs during outages. Speed was not measured.
