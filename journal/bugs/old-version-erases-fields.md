# Old version erases fields

- **Found by:** a model tester.
- **Symptom:** An old version erased or misplaced new fields of moved objects, and beneath several annotations.
- **Cause:** Arrays were merged one by one, and those annotations made a schema node opaque.
- **Fix:** `RowMerger` tracks removals and additions across the row, and the schema describes those forms.
- **Test:** `RowVersionsTest`.
- **Cost:** More writes are refused during a deployment. Old replicas cannot parse the new schema nodes. Speed was not measured.
