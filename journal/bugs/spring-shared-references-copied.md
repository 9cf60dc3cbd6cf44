# Spring: a copy lost shared references

- **Found by:** a model tester.
- **Symptom:** A result that referred to one mutable object twice was copied as two, so a Java caller saw another price on hits.
- **Cause:** The comparison with the copy saw only cycles.
- **Fix:** It also sees repeated references to mutable objects, so such a value is `lossy_encoding`.
- **Test:** `RenderingTest.keepsSharedReferenceToMutableObject`
- **Cost:** Those values are not cached. Rendered responses are not affected.
