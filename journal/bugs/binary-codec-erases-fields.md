# A codec that is not JSON erases fields (open)

- **Found by:** a model developer, in the fix for custom JSON codecs.
- **Symptom:** An old version decodes a row, skips the new field, and writes the row back without it.
- **Cause:** The checks compare JSON names.
- **Fix:** None. 85e8edd2 refused a write after a read if decoding and encoding shortened the row. With one application version, that refused 25 of a model tester's 200 compressed rows for good, because their sets had changed their order. f3bff10f also required that at most two bytes be new, which passed that script. But a codec that drops a trailing separator would still be refused for good, and no bytes tell that from a dropped field, so the check was removed. Mutating bytes to find ignored ones was rejected, since a changed length could exhaust a leader's heap.
- **Test:** Open: `CodecKnownIssuesTest.refusesRowWithFieldThatBinaryCodecIgnores`.
- **Cost:** None.
