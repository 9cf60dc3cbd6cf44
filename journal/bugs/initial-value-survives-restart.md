# Cached initial values survived a restart with another locale or environment (partly open)

- **Found by:** a model tester.
- **Symptom:** The replicas were restarted one at a time with another default locale, or another environment variable that a `static final` field reads. The store then answered `"1,50"` and `"trial"`, and a warm gateway still had hits with `"1.50"` and `"free"`.
- **Cause:** `ValueVersion` covered only the JDK, the settings and the class path, so each new leader let the holders reclaim those rows (R17).
- **Fix:** It also covers the default locales, time zone and charset. It also covers the environment variables and system properties that the application's classes can read (`ProcessInputs`), which it finds in their bytecode.
- **Test:** `ValueVersionTest.followsTheDefaultLocaleAndTimeZone`. For constants, `followsAPropertyThatAnInitializerMayRead` and `listsAllInputsOnlyIfANameIsNotConstant`.
- **Cost:** Replicas with different defaults lose their cached rows at a failover. So do those of an application with initial values whose classes read a file, a variable that differs between replicas, or one with a computed name. The scan took 50 to 500 ms of a replica's start on a saturated machine, and finds no input in the benchmarks' applications or the grocery example.
- **A tester of the fix found** that the scan took an array for a class of the unnamed package, so an enum there stopped every replica at its start (`readsAnEnumOfTheUnnamedPackage`). A list of reading methods missed `Scanner`, so any use of the file classes now counts, and any call that takes a `File` or a `Path`. Merely creating a `Path` does not. The benchmarks pass a list of paths to their library, which is an instance of the open case.
- **Still open:** a constant from a library, a clock, the network or a class that only reflection reaches (`followsAPropertyThatAnInitializerReadsThroughALibrary`, an expected failure).

| Other option for the constant, none of them built | Drawback |
|---|---|
| Hash the whole environment | It differs between pods and between starts under systemd, so every failover would lose all cached rows. It omits files. |
| Reclaim no key without a row, and compare its bytes again | Complete, but a failover then computes every cached initial value again. Most rows of the benchmarks are such values. |
| Mark a class whose static initializer makes an unlisted call, and let an initial value that reads its fields be a miss | It misses a value that `register` reads and a lambda captures. Any unlisted call marks a class, such as the loading of a resource, so ordinary initial values would never hit again. |
| Record the inputs as initializers run | A successor has not initialized the classes yet when it decides whether rows may be reclaimed. |
