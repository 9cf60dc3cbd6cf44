# Idle connections blocked the health checks

- **Found by:** a model that read the documents, and a model tester.
- **Symptom:** With TLS, 260 idle TCP connections without a certificate failed 70 of 70 probes of a replica.
- **Cause:** A listener at its limit refused the newest connection. Raft's and the links' listeners did the same.
- **Fix:** At its limit, every TLS listener closes its oldest connection that has no completed handshake, or lacks the certificate that the listener asks for.
- **Test:** `HttpsTest.idleAnonymousConnectionsDoNotBlockProbes`
- **Cost:** A flood that opens 256 connections during one probe can still fail that probe. Without TLS, everyone who reaches a port is trusted.
