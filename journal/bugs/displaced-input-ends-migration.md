# A migration gave up a call whose callee's input was only suspended

- **Found by:** the simulator (`default_lease_outages` 114005), after secondary leases were added. A model traced it.
- **Symptom:** An unchanged result was lost after a partition with a reset, and had to be computed again. Two of the first 15,000 seeds of that scenario also lost a result; they were not traced. No read was stale.
- **Cause:** A suspended entry without a secondary lease serves no hit, so a second read of the same call installs a new entry, which displaces the first. The handler that had consumed the first was then reported as `INVALIDATED`.
  A migration takes six such answers to mean that the callee is short of memory, and revokes the dependents.
- **Fix:** If an invalid input's call has a valid entry that is suspended, the reason is `LEASE_BEHIND`, which a migration retries. The response is unsaved either way.
- **Test:** `SuspensionRaceTest.secondReadOfASuspendedCallDoesNotCountAsAnInvalidation`, with a mutant.
- **Cost:** One lookup per refused save.
