# Deploy fails the audit

- **Found by:** a model reviewer, in the fix that shares audit failures.
- **Symptom:** A deploy that changed an endpoint's output could fail the audit, which now switched a safe endpoint off on all instances until a reset.
- **Cause:** A cached response of the old version was compared with a run of the new one, by its caller or by any handler above it.
- **Fix:** An endpoint fails only where one process produced both outputs, from the same answers of its callees. Other differences revoke the results. Audits are routed like cached reads, so that they reach that process. The answers are compared with the entries that the result itself consumed, by digest if their bodies are evicted; the newest entry for a key may already be the new version's.
- **Test:** `AuditDeployTest`.
- **Cost:** A faulty handler whose result was evicted fails one audit later.
