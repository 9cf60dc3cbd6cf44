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

## Generic methods and interfaces

The first scan kept a stack of `Optional` values only, so it lost a component that was passed as `Object`. `OperandStack` now models every slot, and merges the paths at a label.

A null test in a generic method is usually a logger's or a validator's, so the rule for typed code would refuse ordinary programs. Only two shapes count: a choice between the value and another
argument that is no constant, and a call of a `Consumer` with the value. `Optional.ofNullable(component)` with `orElse` or `ifPresent`, and `Objects.isNull` and `nonNull`, count too.
A virtual call is followed into each class that the handler creates or holds in its fields, up to 200 objects. The tests are `refusesComparisonInGenericMethod`, `refusesComparisonBehindAnInterface` and `acceptsGenericMethodThatMergesNoComponent`.

Still open: a component that passes through a collection, a field or reflection (`refusesComparisonInAStream`), an implementation that the handler obtains only when it runs, a computed fallback, and a handler that simply treats empty as "clear".
