# Spring: settings, containers and clocks of libraries were untracked

- **Found by:** a review of the fix for [shared fields](spring-shared-fields.md), and a model tester, both on real processes.
- **Symptom:** A hit survived a change of a system property, an `Environment` property, a servlet context attribute, a Guava multimap, a JSON tree, the defaults of
  `Properties`, a proxied prototype, a bean from an `ObjectProvider` or a bean's public field. Stopwatches, Micrometer's clock, Guava's expiring supplier,
  `new GregorianCalendar(locale)` and `nextGaussian` were cached, and all users got one key from `KeyGenerator`.
- **Cause:** Snapshots ended at every library object, and those sources had no hook or counted as a framework's own reads.
- **Fix:** Settings and looked-up beans are compared like fields. Snapshots enter data containers and the targets of proxies. Those clocks and generators have
  hooks, and the JDK's cryptography passes a random number on to its caller.
- **Test:** `LibraryStateTest`, `VolatileInputTest`
- **Cost:** A method that reads such a setting is cached only at the callee; one that uses `@Value` still hits at callers. A stopwatch counts like
  [`System.nanoTime()`](spring-native-inputs.md).

A second model tester added `resolvePlaceholders`, `System.getProperties()`, `Map.entry`, and Guava's `memoize` and atomics, which are compared now too. A shared
`Calendar` or `ByteBuffer`, `Binder`, and mutable values in an `ImmutableMultimap` have a [general fix](spring-library-objects.md).
