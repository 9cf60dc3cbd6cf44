# After a pause, a TLS gateway answered almost nothing

- **Found by:** a model tester.
- **Symptom:** After a pause of 12 s at 600 requests a second, 8,148 of 8,209 requests got no response.
- **Cause:** The gateway accepted 1,024 connections per iteration, so all handshakes progressed together, and Netty's timer ended them together.
- **Fix:** It accepts 16 TLS connections per iteration, and a handshake has the idle timeout of 75 s, which a pause does not advance. With 10 s of that clock, a client that opened thousands of connections still lost most of them.
- **Test:** `ConnectionFaultTest.completesHandshakeAfterPause`
- **Cost:** Further clients wait in the kernel's queue. A client without a certificate can hold a connection for 75 s.
