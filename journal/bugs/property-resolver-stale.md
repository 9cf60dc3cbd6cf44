# Stale property through a PropertyResolver

- **Found by:** a model tester.
- **Symptom:** A Spring method that read a property through its own `PropertySourcesPropertyResolver` kept its result after the property had changed.
- **Cause:** The allowlist accepted every `PropertyResolver` as a tracked client, but the starter observes only the reads of an `Environment`.
- **Fix:** Only an `Environment` may be shared. Any other resolver is a miss.
- **Test:** `IndirectReadTest`.
- **Cost:** None.
