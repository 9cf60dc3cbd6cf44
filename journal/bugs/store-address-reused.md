# A service used another cluster's store

- **Found by:** a model tester.
- **Symptom:** DNS returned an address that had passed to a replica of another cluster with the same name.
- **Cause:** The handshake compared only names.
- **Fix:** Replicas report their store id, and a caller accepts it over TCP once two replicas agree.
- **Test:** `LinkTest.linksToARemoteReplicaOnlyAfterASecondReportsItsStoreId`
- **Cost:** A new process's first connection may be refused; not measured. It also had to reach two replicas, [until a later fix](new-instance-reaches-one-replica.md).
