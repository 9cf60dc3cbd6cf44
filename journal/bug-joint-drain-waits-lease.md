# Writes wait a lease after an instance and the leader drain together (open)

- **Found by:** a model tester.
- **Symptom:** An instance and a shard's leader get SIGTERM within 50 ms. Both exit with 0, and the shard's writes sometimes wait 4 s. Nothing is stale or lost.
- **Cause:** The leader hands over once every registered link is open. If the instance exits after that check, the successor inherits its link, and nobody retires it.
- **Fix:** None. Two designs were examined, and neither was built. The instance could close its link and then contact the leader before it exits; but the search for the leader is a read, which registers the new link and so repeats the race. That needs a new, acknowledged retirement in the protocol. Staying until the idle link is unregistered adds more than a lease to every drain. Stopping instances before replicas avoids the wait.
- **Test:** Open: `StoreKnownIssuesTest.writeWaitsNoLeaseAfterAHolderAndTheLeaderDrainTogether`.
- **Cost:** None.
