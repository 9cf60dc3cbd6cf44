# A handler that dropped its scans got 413

- **Found by:** a model tester.
- **Symptom:** Fifty scans of 5,000 small rows exceeded the limit of one run.
- **Cause:** Only [pages](paged-scan-refused.md) had a cap on their decoded size.
- **Fix:** Scans share that cap.
- **Test:** `PagedMemoryTest`
- **Cost:** A handler that keeps all of its scans is limited only by their encoded length.
