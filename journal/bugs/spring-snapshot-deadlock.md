# Spring: comparing a field's content deadlocked and slowed the application

- **Found by:** a model tester. The fix for [shared fields](spring-shared-fields.md) had caused both.
- **Symptom:** Two writers that each held the monitor of one synchronized map deadlocked. Once a cacheable method had read a small map, 2 million lookups in an
  unannotated method took 823 ms (6 ms in b98583b).
- **Cause:** To notice a change that is undone, every read of the field by any thread compared its content, through methods that take the collections' monitors.
- **Fix:** Only runs and hits compare content; [versions](spring-undone-change.md) reveal undone changes. A snapshot reads the delegate of a synchronized
  wrapper and the array of a `Vector` directly.
- **Test:** `SharedContentTest.takesSnapshotWhileAnotherThreadHoldsMonitor`
- **Cost:** A method that reads a shared `StringBuffer` has no hits. The lookups took 35 ms in one run on a loaded machine.
