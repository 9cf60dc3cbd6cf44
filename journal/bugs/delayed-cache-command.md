# A delayed `pulse cache` command undid a later one

- **Found by:** a model tester.
- **Symptom:** A paused backup received `pulse cache on` after `pulse cache off SERVICE` had reached that service. Its next instance to start cached again.
- **Cause:** Each instance stamped a command on arrival.
- **Fix:** The command line stamps it once. Each instance reports the time of its latest earlier change; if that is not before the stamp, the command is sent again with a later one, so a slow clock cannot make it ineffective. Asking for those times first would have delayed the off switch by a timeout whenever an instance is paused.
- **Test:** `CacheStateTest.delayedCommandDoesNotUndoALaterOne`, `ForegroundProcessTest.overrideReplacesOneFromAClockThatIsAhead`.
- **Cost:** A second round if the clocks differ by more than the time since the last change. A request without `timeMs`, as from an earlier release, is still stamped on arrival.
