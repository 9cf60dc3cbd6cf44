# Sequenced order lost

- **Found by:** a model tester.
- **Symptom:** A `SequencedSet` or `SequencedMap`, such as recently viewed products, read back sorted.
- **Cause:** The codec sorted every set and map, and the round-trip comparison ignored their order.
- **Fix:** The comparison follows declared types and lists the sequenced collections; a second encoding keeps their order, and is compared in order. Jackson's serializers could not decide this, because they see only run-time classes, and a `LinkedHashMap` in a `Map` field must still be sorted.
- **Test:** `RoundTripTest.keepsOrderOnlyOfDeclaredSequencedTypes`.
- **Cost:** Such values are encoded twice. Speed was not measured.
