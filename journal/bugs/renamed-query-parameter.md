# Renamed query parameter

- **Found by:** a model tester.
- **Symptom:** A `@JsonProperty` parameter was refused or dropped.
- **Cause:** Parameters used Java names.
- **Fix:** They use JSON names.
- **Test:** `RoundTripTest`.
- **Cost:** Speed was not measured.
