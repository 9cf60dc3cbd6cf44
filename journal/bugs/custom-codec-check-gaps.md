# Gaps in the check of custom codecs

- **Found by:** a model tester, in the fix for custom codecs.
- **Symptom:** A new field was still erased by a codec that refuses unknown fields, and in a list where another element had a field of that name. Racing or very large puts of a map got 503 or 504 with only one version running.
- **Cause:** A row that did not decode counted as replaceable. Paths merged all elements of a list. Each map key needed its own permit, so racing puts never converged.
- **Fix:** A row that does not decode may lose no field. A changed list element calls for the test, which compares by position. If the codec preserves a new name beside a removed one, the object is a map, and one permit covers its keys.
- **Test:** `UpdateVersionsTest`.
- **Cost:** A put that changes an object in a list takes three round trips too.
