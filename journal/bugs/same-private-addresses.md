# Two stores with the same private addresses passed the deployment check

- **Found by:** a model tester.
- **Symptom:** Two hosts each had a store at 172.18.0.2. Production's record named staging's service, and 10 of 10 acknowledged writes went to staging's store.
- **Cause:** Equal listed addresses counted as proof of one store.
- **Fix:** An instance learns its store's id from its first link to a replica. It sends the id in its handshakes, or before its next frame if it learns it later, and a link with two different ids closes. A mismatch also makes it ask shard 0 again, so a store that was created again does not split the cluster. A frame alone was not enough: frames are queued before the handshake, so the first write would have got 504 instead of going to another instance.
- **Test:** `DeploymentTest.refusesAnInstanceThatHasReachedAnotherStoreAtTheSameAddresses`, `closesALinkWhoseInstancesReachDifferentStoresLater`, `linksInstancesFromBeforeAndAfterTheStoreWasCreatedAgain`.
- **Cost:** Eight bytes per handshake, and a frame of wire version 5. A clone of the disks at the same private addresses has no difference left. An instance that has never reached its store has no id to compare.
