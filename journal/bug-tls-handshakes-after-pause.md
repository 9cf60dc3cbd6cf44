# After a pause, a TLS gateway answered almost nothing

- **Found by:** a model tester.
- **Symptom:** After a pause of 12 s at 600 requests a second, 8,148 of 8,209 requests got no response.
- **Cause:** The gateway accepted 1,024 connections per iteration, so all handshakes progressed together, and Netty's timer ended them together.
- **Fix:** It accepts 16 TLS connections per iteration, and times out a handshake by its own ticks, which a pause does not advance.
- **Test:** `ConnectionFaultTest.completesHandshakeAfterPause`
- **Cost:** Further clients wait in the kernel's queue.
