# Read-only field lost

- **Found by:** a model tester.
- **Symptom:** A field with `@JsonProperty(access = READ_ONLY)`, or under `allowGetters`, was stored and read back as zero.
- **Cause:** Jackson lists such names as ignored, so the round-trip comparison skipped them.
- **Fix:** A field that is encoded is compared, and its write is refused if it differs.
- **Test:** `RoundTripTest.refusesValueThatWouldChange`.
- **Cost:** A response with such a field fails too.
