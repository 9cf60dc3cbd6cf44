# `pulse up --host` refused a host that two replicas had left

- **Found by:** a model tester.
- **Symptom:** After two replicas were replaced on other hosts, the first host did not start its current one.
- **Cause:** The check of data directories counted those of the other hosts as missing.
- **Fix:** It counts only this host's replicas.
- **Test:** `DataLocationsTest.ignoresTheDirectoriesOfReplicasThatHaveMovedToOtherHosts`
- **Cost:** None.
