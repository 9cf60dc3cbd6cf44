# TLS cannot be turned on by a rolling restart (open)

- **Found by:** a model tester.
- **Symptom:** After the file gained `security.tls`, the first restarted replica never became ready.
- **Cause:** A process with TLS accepts no plaintext peer, and the page on the cluster file said that every restart can be rolling.
- **Fix:** None. The two statements contradict each other, so the documents now require a joint restart for this change. During a rolling change, a process with TLS would have to let a peer without a certificate vote and write, which breaks the stronger promise. A transitional setting that accepts both would be a new feature, and would need three rolling restarts; the single one would still fail.
- **Test:** `ReplicationKnownIssuesTest.shardServesDuringARollingChangeToTls`
- **Cost:** Turning TLS on or off needs an outage, as before.
