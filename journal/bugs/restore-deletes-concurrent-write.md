# A restore without `--replace` deleted an acknowledged write

**Found by** a model, by reading. A row that was written after the check for an empty store was deleted, and the command exited with 0.

**Cause.** The check preceded the markers that stop the application's writes.

**Fix.** The restore checks again under its markers, and removes them if it finds a row.

**Test.** `RestoreTest.restoreWithoutReplaceKeepsARowThatIsWrittenAfterItsCheck`.

**Cost.** One more scan request per shard.
