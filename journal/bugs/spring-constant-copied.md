# Spring: a Java caller got a copy of a constant on hits

- **Found by:** a model tester, on real processes.
- **Symptom:** A method returned the record `Offer.NONE`. On a hit, its caller's `== Offer.NONE` was false, and it showed a price of 0.
- **Cause:** Only [mutable shared parts](spring-shared-object-copied.md) prevented the copy.
- **Fix:** A value is not cached if a part of it is the value of a shared field that the run read, or of a static field of its own class. Enum constants decode to
  themselves, and objects of the JDK, such as `BigDecimal.ZERO`, are still copied.
- **Test:** `SharedStateTest.returnsConstantItselfToJavaCaller`
- **Cost:** Such results have no hits if advice or a Java caller needs the value. Rendered results are not affected.

## Strings, and constants of collections

Another model tester found that these were still copied. Refusing them too would take the hits of every lookup in a shared table, and of every value with a literal.

A cached value now lists its interned strings, and the objects that the run's shared fields lead to (`ConstantTable`). Wrappers of Jackson's deserializers put them into
the copy before its parent is constructed, so no decoded object is modified. A miss checks that by decoding. If an object would still be copied, as by a class's own
deserializer, the value is not cached. An audit compares only content, since a reload may replace a literal by an equal string.

- **Test:** `ConstantResultTest`
- **Cost:** For a list of 1,000 records with a literal each, decoding took 237 µs instead of 183, and a miss took 1.5 ms more (best of 1,000). Without literals, a miss
  took 0.4 ms more. A table that such a method reads gets an identity index of all its parts.

## Still open

Constants of other JDK classes, such as a `BigDecimal` or a list, are copied (`SpringKnownIssuesTest.returnsConstantOfJdkClassItself`). So are a constant that only a
library holds, which no snapshot leads to, and a string in a JSON tree or inside a value with its own deserializer. Refusing them would take the hits of each result with
`BigDecimal.ZERO` or an empty list. Restoring the JDK's values was not tried: the documents have always required `equals` for them.
