# A TLS client that half-closed got no response

- **Found by:** a model tester.
- **Symptom:** A client that sent `close_notify` after its requests got no response, although its writes applied. A plaintext client got them.
- **Cause:** Netty's BoringSSL engine closes both directions at `close_notify`. In TLS 1.3 that record is encrypted, so the gateway cannot hold it back.
- **Fix:** `TlsHalfCloseHandler` keeps the engine open, and asks BoringSSL after each read whether the alert has arrived. The JDK's engine also passed the test, but was rejected: a server's handshake took 6.8 to 7.3 ms in a new JVM and 1.7 ms after 3,000 of them, against 1.1 ms and 0.4 to 0.5 ms (two runs each, on shared cores), all on the event loop that also renews leases.
- **Test:** `HttpsTest.answersClientThatHasHalfClosed`
- **Cost:** One native call per read of an HTTPS connection; speed was not measured. The fix sets a private field of Netty, so that test must pass with each new version.
