# An old build erased members of sidecar rows and byte rows

- **Found by:** a model tester.
- **Symptom:** In a rolling deploy with no version raised, the old build's put erased a new field in 10 of 10 sidecar rows and 10 of 10 byte rows. A `Set` writer dropped the duplicates and order of 10 of 10 `List` rows.
- **Cause:** Both builds have the same stamp, because no type describes the content. `RowShape` described a set like a list.
- **Fix:** Such rows record [their build](../row-builds.md), and an earlier build may not remove a member. The shape lists its sets in a new component, which older replicas ignore; a set must find the stored elements distinct and, for strings, integers, enums and UUIDs, sorted.
- **Test:** `RowBuildTest`, `OutboundProxyTest.earlierDeclaredVersionRemovesNoMemberThatALaterOneWrote`, `BuildIdsTest`, the `Tags` and `Offers` cases of `RowStampTest`
- **Cost:** See the decision. The leader's check of a set of 1,100 strings takes 98 to 113 µs, against 55 to 62.
