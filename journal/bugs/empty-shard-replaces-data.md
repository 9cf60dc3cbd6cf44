# An empty shard served in place of missing data

- **Found by:** a model tester.
- **Symptom:** Rows read as absent under `pulse run` without volumes, after an interrupted `up`, with other replica ids, and under `up` after `run`.
- **Cause:** Creation was the default, and only a launcher that finished recorded directories, by replica id.
- **Fix:** `pulse run` needs `store init`. Any other creation needs the consent of all three replicas. Each replica records its own directory and shard, and `up` imports the markers of `run`. The testers' harnesses relied on the old default, so the reruns set `allow_creation: true` for the first start; their checks are unchanged. The script of the default runs `store init` instead.
- **Test:** `StoreInitTest`, `StateDirectoryTest`
- **Cost:** One more step for a new cluster under a supervisor.
