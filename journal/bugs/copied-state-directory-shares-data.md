# The copy of a state directory wrote to the original's data

- **Found by:** a model tester.
- **Symptom:** Two replicas had data directories outside the state directory. A rehearsal in a copy of the stopped state directory ran on them, and the original then served the copy's value for 50 of 50 rows.
- **Cause:** A path outside the state directory was kept, which is right after a move but not after a copy.
- **Fix:** A relocated state directory is refused while the recorded location still has a cluster that lists one of its data or sync record directories.
- **Test:** `DataLocationsTest.refusesACopyThatSharesADirectoryWithItsOriginal`
- **Limits:** If the original is moved away as well, the copy looks like a move.
