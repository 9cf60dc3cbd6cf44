# Values changed by codec

- **Found by:** a model tester.
- **Symptom:** A put and a get returned another value: a getter replaced a component, fields without setters were empty, a payment became a refund.
- **Cause:** Only types were inspected, and Jackson accepts many that lose data.
- **Fix:** `JsonCodec.encode` decodes its output, and `ValueComparator` refuses a difference. Stored rows still decode.
- **Test:** `RoundTripTest`.
- **Cost:** Each encoding is also decoded; lossy responses now fail at a Java caller. Speed was not measured.
