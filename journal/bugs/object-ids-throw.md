# A type with @JsonIdentityInfo failed with a NullPointerException

- **Found by:** a model tester.
- **Symptom:** Declaring the table threw without naming the cause.
- **Cause:** The id's property has no member.
- **Fix:** The type is refused with a message. Ids depend on the order of encoding, so neither cache keys nor the merge could use them.
- **Test:** `TypeInspectorTest.refusesObjectIds`
- **Cost:** None.
