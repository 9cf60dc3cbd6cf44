# One idle link made a new leader wait a lease

- **Found by:** a model tester.
- **Symptom:** An instance had not used the store for 25 s. After a leader's pause, all writes of the shard waited over 5 s and some got 504. If that instance had lost power, a drain delayed them by 4 s.
- **Cause:** The link stayed registered after its lease had ended. Its holder expected no frame, so it never noticed the new leader and never retired the link.
- **Fix:** The leader unregisters a link whose lease has ended and passed, and which has carried no read for a lease. Until then the holder pings it. Pings alone were rejected: they never end, and do not cover a dead holder. In the scripts, the slowest writes took 1.3 and 2.4 s in a pause and 0.2 s in a drain, on shared cores.
- **Test:** `IdleRegistrationTest`, `FailoverTest.idleClientRetiresItsLinkToAPartitionedLeader`, and two mutants of R10.
- **Cost:** About ten pings each time a store link becomes idle. The next read on it waits for one commit.
