# Data directories that were moved away and back were refused

- **Found by:** a model tester.
- **Symptom:** `up` said that they might be older than a path that no longer existed.
- **Cause:** A copy has the id of its original, so the record could not tell a directory that came back from a copy that had stayed.
- **Fix:** The state directory also records the number of each replica's latest start. A directory with that number is current at any path. One with a lower number counts as old, so `up` now also refuses three copies from before the last start.
- **Test:** `DataLocationsTest.acceptsDataThatWasMovedBack`, `DataLocationsTest.refusesCopiesFromBeforeTheLastStart`
- **Cost:** To run on such copies deliberately, the operator must edit `data.yaml`, as the refusal says.
