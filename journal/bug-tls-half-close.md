# A TLS client that half-closes gets no response (open)

- **Found by:** a model tester.
- **Symptom:** A client that sends `close_notify` after its requests gets no response, although its writes apply. A plaintext client gets them.
- **Cause:** Netty's BoringSSL engine closes both directions at `close_notify`. In TLS 1.3 that record is encrypted, so the gateway cannot hold it back.
- **Fix:** None. With the JDK's engine for servers, the test passes. But a server's handshake then took 6.8 to 7.3 ms in a new JVM and 1.7 ms after 3,000 of them, against 1.1 ms and 0.4 to 0.5 ms (two runs each, on shared cores), all on the event loop that also renews leases. After a gateway's pause of 12 s, every request was still answered, the slowest after 42 s in place of 31 s (one run each). That risk to all clients was judged worse than this bug, which loses nothing that was acknowledged.
- **Test:** Open: `TlsKnownIssuesTest`
- **Cost:** None.
