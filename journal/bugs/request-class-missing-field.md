# Request class missing field

- **Found by:** a model tester.
- **Symptom:** A request class accepted a body without a price, and 0 was stored.
- **Cause:** Only creator parameters were required.
- **Fix:** `RequiredFields` covers fields and setters.
- **Test:** `RoundTripTest`.
- **Cost:** Optional fields need `@Nullable`. Speed was not measured.
