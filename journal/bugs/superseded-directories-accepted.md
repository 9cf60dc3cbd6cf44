# `up` accepted superseded data directories

- **Found by:** a model tester.
- **Symptom:** After replacements, `up` refused the current directories and started the old ones.
- **Cause:** Relative paths were resolved against a copy of the cluster file, and each host saw only one old directory.
- **Fix:** A replica records its directory when it is first ready. A superseded one is marked `incomplete`, so the replicas refuse two.
- **Test:** `StateDirectoryTest.supersededDirectoryCountsAsLost`
- **Cost:** With `--host`, `up` reports that refusal only at its timeout.
