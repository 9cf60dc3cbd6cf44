# A replica joined another deployment

- **Found by:** a model tester.
- **Symptom:** Staging's DNS record named a production replica for some seconds. That replica copied staging's rows and passed staging's start ids on, and production ended with staging's value in 20 of 20 rows.
- **Cause:** A Raft handshake compared the text of an address, which two DNS domains share.
- **Fix:** A replica [connects back](../one-history-per-shard.md#peers-that-are-a-majority) to the member's address before it accepts a new process. Start ids from a conflicting peer are ignored.
- **Test:** `ForeignDiskTest.refusesTheReplicasOfADeploymentWithAnOutdatedAddress`. `TestGroup.moveHostName` now also changes the address for running replicas, as DNS would.
- **Cost:** One more connection per start and peer. Every replica must be able to connect to every other.
