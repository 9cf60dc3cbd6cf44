# A record that was used as a patch erased omitted fields

- **Found by:** a model tester.
- **Symptom:** A handler kept the phone number if `patch.phone() == null`. With a record as the request, 10 of 10 patches without a phone erased it.
- **Cause:** An omitted `Optional` component decodes as empty, so the branch never ran.
- **Fix:** `RecordPatches` reads the handler's bytecode at registration, and refuses code that treats a null component differently from an empty one. Two model testers found defensive tests that it refused. A test now passes if its null case throws, or unless the code visibly handles an empty value in another way: by a constant fallback, by a branch of its own, or by passing the `Optional` on.
- **Test:** `RecordPatchesTest`
- **Cost:** Only at registration, and only for requests with `Optional` components.

| Option | Why not |
|---|---|
| Decode an omitted component as null | Every ordinary record would throw on `isPresent()`. |
| Refuse such records for writes, or such requests | It refuses ordinary optional arguments. |
| A three-state `Patch<T>` | It leaves the existing handler as it is. |

`Objects.requireNonNullElse(patch.phone(), stored)` is now refused too, unless the fallback is empty (`refusesFallbackOfTheJdkUnlessItIsEmpty`).

Still open: a comparison behind an interface or in another generic method, and a handler that simply treats empty as "clear".
