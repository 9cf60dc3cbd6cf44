# A record that was used as a patch erased omitted fields

- **Found by:** a model tester.
- **Symptom:** A handler kept the phone number if `patch.phone() == null`. With a record as the request, 10 of 10 patches without a phone erased it.
- **Cause:** An omitted `Optional` component decodes as empty, so the branch never ran.
- **Fix:** `RecordPatches` reads the handler's bytecode at registration, and refuses code that treats a null component differently from an empty one. A defensive test before `isPresent`, `isEmpty`, `ifPresent` or `orElse` passes if both cases have the same effect; a model tester found that the first version refused `ifPresent`.
- **Test:** `RecordPatchesTest`
- **Cost:** Only at registration, and only for requests with `Optional` components.

| Option | Why not |
|---|---|
| Decode an omitted component as null | Every ordinary record would throw on `isPresent()`. |
| Refuse such records for writes, or such requests | It refuses ordinary optional arguments. |
| A three-state `Patch<T>` | It leaves the existing handler as it is. |

Still open: a comparison behind an interface or in a generic method, and a handler that simply treats empty as "clear".
