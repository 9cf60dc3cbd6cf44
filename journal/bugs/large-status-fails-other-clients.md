# One large status failed other clients' calls

- **Found by:** a model tester.
- **Symptom:** Five statuses of 100,000 characters failed 50 of 300 writes of another client, all of them applied.
- **Cause:** A header block far above the announced 64 KiB is a connection error, and clients share connections to the application.
- **Fix:** The sidecar decodes responses' metadata up to 16 MiB, so only the client whose own limit is exceeded fails.
- **Test:** `Http2ProxyTest.largeStatusFailsNoOtherClient`
- **Cost:** An application can make a connection hold 16 MiB while one block arrives.
