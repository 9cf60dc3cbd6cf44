# A replica of a copied state directory joined the original shard

- **Found by:** a model tester, by reading; the test reproduced it.
- **Symptom:** While a replica of the original was stopped, that of the copy took its address and became a member.
- **Cause:** Links and admin requests compared the state directory ids, but Raft connections did not.
- **Fix:** The Raft handshake carries that id.
- **Test:** `DataIdentityTest.refusesAProcessOfAnotherStateDirectory`
- **Cost:** None.
