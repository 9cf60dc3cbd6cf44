# Sequenced order lost

- **Found by:** a model tester.
- **Symptom:** A `SequencedSet` or `SequencedMap`, such as recently viewed products, read back sorted.
- **Cause:** The codec sorted every set and map, and the round-trip comparison ignored their order.
- **Fix:** The comparison follows declared types and lists the sequenced collections; a second encoding keeps their order, and is compared in order. Jackson's serializers could not decide this, because they see only run-time classes, and a `LinkedHashMap` in a `Map` field must still be sorted.
- **Test:** `RoundTripTest.keepsOrderOnlyOfDeclaredSequencedTypes`.
- **Cost:** Such values are encoded twice. Speed was not measured.
- **Still open:** A later tester found that a getter which returns a view, a copy or a derived collection is sorted, because the comparison lists the field's object and the serializer sees the getter's. A put of the first two is refused; a response is sent sorted. No fix was tried; using the getter's declared type is the next step. `CodecKnownIssuesTest.keepsOrderOfSetThatAGetterCreates`.
