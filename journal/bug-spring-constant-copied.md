# Spring: a Java caller got a copy of a constant on hits

- **Found by:** a model tester, on real processes.
- **Symptom:** A method returned the record `Offer.NONE`. On a hit, its caller's `== Offer.NONE` was false, and it showed a price of 0.
- **Cause:** Only [mutable shared parts](bug-spring-shared-object-copied.md) prevented the copy.
- **Fix:** A value is not cached if a part of it is the value of a shared field that the run read, or of a static field of its own class. Enum constants decode to
  themselves, and objects of the JDK, such as `BigDecimal.ZERO`, are still copied.
- **Test:** `SharedStateTest.returnsConstantItselfToJavaCaller`
- **Cost:** Such results have no hits if advice or a Java caller needs the value. Rendered results are not affected.

## Still open

A string constant, and a constant of another class that the method takes from a collection, are still copied (`SpringKnownIssuesTest.returnsConstantOfCollectionItself`).
The copy has the same content, but `==` fails. No fix was tried: refusing every part of a shared table would take the hits of each lookup in one.
