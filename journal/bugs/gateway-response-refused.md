# Valid HTTP responses got 500

- **Found by:** a model tester, in the fix for values that the codec changed.
- **Symptom:** Gateway responses with `@JsonInclude(NON_EMPTY)`, a generic type, a formatted time, a `WRITE_ONLY` field or an enum in a `Map<String, Object>` got 500, some only for certain data.
- **Cause:** The round-trip check also refused responses that no Java code decodes.
- **Fix:** Such a response is sent with a suffix of whitespace, and a Java caller refuses one with that suffix. Skipping the check at entry services was rejected: Java handlers can call those too, and the test kit does not know which they are.
- **Second fix:** A model tester found that such a response had its sequenced collections sorted. They keep their order.
- **Test:** `LossyResponseTest`, `RoundTripTest.keepsSequencedOrderInJsonThatWouldNotReadBack`.
- **Cost:** The field's name is in the callee's log, not in the caller's exception. A gateway handler that forwards such a response from an inner service still fails, because it decodes it.
