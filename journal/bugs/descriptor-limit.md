# Connections used up a replica's descriptors

- **Found by:** a model tester.
- **Symptom:** All replicas exited at their next snapshot.
- **Cause:** Connection limits ignored `RLIMIT_NOFILE`.
- **Fix:** Accepted connections share three quarters of it.
- **Test:** `ForegroundProcessTest.keepsDescriptorsFreeDuringAConnectionFlood`
- **Cost:** Fewer connections under a low limit.
