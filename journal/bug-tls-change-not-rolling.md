# The documents promised a rolling change to TLS

- **Found by:** a model tester.
- **Symptom:** After the file gained `security.tls`, the first restarted replica never became ready.
- **Cause:** A process with TLS accepts no plaintext peer, and the page on the cluster file said that every restart can be rolling.
- **Fix:** The two statements contradict each other, so the documents now require a joint restart for this change. During a rolling change, a process with TLS would have to let a peer without a certificate vote and write, which breaks the stronger promise. The behavior is unchanged.
- **Test:** `TlsTest` shows the refusal.
- **Cost:** Turning TLS on or off needs an outage, as before.
