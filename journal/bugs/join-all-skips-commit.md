# Join all skips commit

- **Found by:** a model tester.
- **Symptom:** `joinAll` threw before a conditional commit had applied.
- **Cause:** It waited only for single calls.
- **Fix:** It joins every future before it throws.
- **Test:** `AbandonedWorkTest`.
- **Cost:** Speed was not measured.
