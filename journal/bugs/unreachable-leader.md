# A leader that no client reached kept leading

- **Found by:** a model tester.
- **Symptom:** With an outdated DNS record or a blocked link port, all requests failed.
- **Cause:** Leadership depended only on Raft connections.
- **Fix:** A successor's link address must answer a probe. A follower whose relays cannot connect starts an election. With a firewall that dropped the packets of the leader's link port, requests failed for 10 s; with one that reset them, for 5 s.
- **Test:** `UnreachableLeaderTest`
- **Cost:** One connection per follower and term.
