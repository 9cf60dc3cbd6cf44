# Audit false alarm

- **Found by:** a model tester.
- **Symptom:** Concurrent writes failed the audit of a deterministic handler that reads one row twice.
- **Cause:** Its result survived each write by early cutoff, so it was compared with a run whose two reads straddled a write.
- **Fix:** An audit run that gets two answers for one key is not compared, at any level. Skipping recently probed results would not do, because callers above an unchanged result never see the probe.
- **Test:** `AuditCutoffTest`.
- **Cost:** None.
