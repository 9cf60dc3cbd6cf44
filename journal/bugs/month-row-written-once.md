# A row with a Month could be written only once

- **Found by:** two model testers.
- **Symptom:** Every later write got 503, "written by another type with the same version".
- **Cause:** Jackson writes `Month` as a number, and `RowShape` expected a name for every enum.
- **Fix:** The shape describes `Month` as a scalar. The encoding is unchanged, so stored rows stay readable.
- **Test:** `OwnRowTest` checks random values of every plain scalar class, alone and in lists, sets and records. It found no second type.
- **Cost:** None.
