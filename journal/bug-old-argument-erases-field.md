# Old argument erases a field

- **Found by:** a model tester.
- **Symptom:** An old service called an update function on new replicas. The argument's new field decoded as null, and the function copied that over the stored value.
- **Cause:** Only extra fields of an argument were checked, not missing ones.
- **Fix:** `MissingArgumentFields` refuses an update with an incomplete argument if it clears or removes a value, or changes a field of the missing name. Refusing every such update would leave no order in which to deploy. Restoring the stored value would undo a change that the function intended.
- **Test:** `UpdateVersionsTest`.
- **Cost:** During the deployment, an old caller cannot lower a counter to zero or remove a list element through a function whose argument has changed. Record arguments are encoded once more. Speed was not measured.
- **Still open:** With `@JsonInclude(NON_NULL)` on the argument, an old caller sends the same bytes as a new caller that clears the field, so the store cannot tell them apart. Sending the caller's schema would, but not for released callers. See `CodecKnownIssuesTest`.
