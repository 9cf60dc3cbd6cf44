# A leader with a stalled disk kept leading

- **Found by:** a model tester.
- **Symptom:** Its log filled up, and every write timed out.
- **Cause:** Heartbeats did not depend on the disk.
- **Fix:** It hands over after a sync of 5 s if both followers respond.
- **Test:** `StalledDiskTest`
- **Cost:** Not measured.
