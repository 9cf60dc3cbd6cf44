# A reported identity mixes a store and its copy

- **Found by:** two deployments of one cluster file under checked load, where staging ran on a copy of production's disks and so had its store id.
- **Symptom:** One replica name of production resolved to staging's leader, and a second production replica restarted. Production's instances then linked to
  staging's leader. They also adopted its cluster version, which finalized production's upgrade.
- **Cause:** If no two replicas agreed on the address of the third, the lookup accepted any two with one store id. That pair had one replica of each deployment,
  so the identity matched both, and it replaced the right one that the process remembered.
- **Fix:** An identity needs two replicas that agree, or all three. Otherwise the process keeps its last identity, or has none.
- **Rejected:** Requiring agreement always. Replicas with proxies between them never agree.
- **Test:** `DeploymentTest.refusesACopyOfTheStoreThatHasTakenOneAddressWhileASecondReplicaIsDown`.
- **Cost:** If the replicas list different addresses for each other, a new process behind proxies links only once all three have answered. In that
  layout, a copy of the disks at one reused address is still not recognized.
