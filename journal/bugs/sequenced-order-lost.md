# Sequenced order lost

- **Found by:** a model tester.
- **Symptom:** A `SequencedSet` or `SequencedMap`, such as recently viewed products, read back sorted.
- **Cause:** The codec sorted every set and map, and the round-trip comparison ignored their order.
- **Fix:** The comparison follows declared types and lists the sequenced collections; a second encoding keeps their order, and is compared in order. Jackson's serializers could not decide this, because they see only run-time classes, and a `LinkedHashMap` in a `Map` field must still be sorted.
- **Test:** `RoundTripTest.keepsOrderOnlyOfDeclaredSequencedTypes`.
- **Cost:** Such values are encoded twice. Speed was not measured.
- **Second fix:** A later tester found that a getter's view, copy or derived collection was sorted, because the comparison lists the field's object and the serializer sees the getter's. A put was refused, and a response was sent sorted. `GetterOrder` now finds the collection's depth in the getter's result from the generator's context, and tests the declared type at that depth. The getter's type alone would miss the usual `Set<T> getItems()` over a `LinkedHashSet` field, so such a result takes the field's order. Test: `GetterOrderTest`, one of whose cases was an expected failure. A getter of a sequenced type must now return a deterministic order.
- **Third fix:** Another model tester got a `SortedSet` as `[10,2,9]`, because the comparison did not list a collection that sorts itself. It is now listed too (`GetterOrderTest.keepsOrderOfSortedType`).
- **Fourth fix:** A model tester found a refusal that the third fix caused. If an earlier release stored such a set in a list element that also had an undeclared field, the element seemed changed, and the write got 503. Ignoring the order of every array would undo a real reordering, so the row's schema now marks sorted sets. An earlier store skips that mark, and still refuses. Test: `RowMigrationTest.keepsElementWhoseSortedSetHasTheEarlierOrder`.
