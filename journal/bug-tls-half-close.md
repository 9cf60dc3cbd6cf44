# A TLS client that half-closes gets no response (open)

- **Found by:** a model tester.
- **Symptom:** A client that sends `close_notify` after its requests gets no response, although its writes apply. A plaintext client gets them.
- **Cause:** By our knowledge of Netty, not confirmed by a patch: its BoringSSL engine closes both directions at `close_notify`.
- **Fix:** None was tried. In TLS 1.3 that record is encrypted, so the gateway cannot hold it back from the engine; another engine would be needed.
- **Test:** Open: `TlsKnownIssuesTest`
- **Cost:** None.
