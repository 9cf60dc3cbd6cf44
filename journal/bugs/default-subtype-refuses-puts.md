# A row of the default subtype could not be overwritten

- **Found by:** a model tester.
- **Symptom:** With one version, each put over a row of a `defaultImpl` with a visible type id got 503.
- **Cause:** Every unlisted id counted as a subtype of a newer version.
- **Fix:** If the default class keeps the id in a field, the put is refused only for a field that this class lacks.
- **Test:** `RowVersionsTest.replacesDefaultSubtypeThatHoldsAllOfTheRow`
- **Cost:** None.
