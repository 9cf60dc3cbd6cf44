# A sidecar could cache the fallback for a refused connection

- **Found by** a model tester, by reading.
- **Symptom.** At its connection or descriptor limit, the outbound proxy closes a connection at once. An application that has another
  tracked input and falls back within 50 ms had that fallback cached.
- **Cause.** The acceptor closes the connection before the HTTP server sees it, so no request was marked.
- **Fix.** The acceptor reports the refusal, and no request in progress is cached, as after any refusal that names no request.
- **Test.** `ReplacedResponseTest.serverReportsAConnectionAboveItsLimit`.
- **Cost.** No hits are added while the proxy refuses connections.
