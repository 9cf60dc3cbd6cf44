# An HTTP client's certificate was an administrator's

- **Found by:** a model that read the documents, and a model tester.
- **Symptom:** With default TLS, the least certificate that a gateway accepted could back up the store and switch caching off.
- **Cause:** All listeners had one trust manager.
- **Fix:** Gateways also accept `URI:pulse-cache://client/NAME`, which no other listener does, and `pulse certificates` issues such a certificate. They have their own TLS context, so no session resumes at another port. Accepting any certificate of the authority was rejected, because one authority may serve several clusters.
- **Test:** `HttpsTest.clientCertificateIsAcceptedOnlyByTheGateway`, `TlsTest.refusesClientWithoutClusterCertificate`. The tester's script needed the new name among its candidates.
- **Cost:** Clients that hold a member's certificate keep full access until the authority is rotated.
