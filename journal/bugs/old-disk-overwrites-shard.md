# One old disk overwrote a shard

- **Found by:** a model tester.
- **Symptom:** After `store init` or a forced recovery, one replica got its earlier volume back. All later writes vanished, or both healthy replicas crashed.
- **Cause:** A directory was known by names only, so the abandoned log counted as the most advanced one.
- **Fix:** Each start registers a random id at both peers (`Registration`). Data without the id that they know is set aside. Registration waits until the shard may run, or an unmounted volume would be superseded by its empty mount point. This also detects two copies from before the last start. One agreed id per shard was rejected: it needs a crash-safe agreement outside Raft, and fences no process. Copies made since the last start carry every current id, so only a record outside the shard could expose them.
- **Test:** `DataIdentityTest`
- **Cost:** Disk format and Raft protocol 4: a shard's replicas upgrade together. An old copy is fetched again in full. Time: not measured.
