# Commits failed on schema 1

A model review of the documents found it. The upgrade steps say that services keep committing on an outdated schema until `install`, but
on version 1 every tracked commit failed, and a test asserted that.

**Cause.** The writer knew only the format of `pulse.get_changes` from version 2 on.

**Fix.** It also accepts that of version 1, and gives that version's receipt.

**Test.** `InstallationTest.upgradesSchemaVersion1`, which now requires the commits instead of their refusal.

**Cost.** The block of a writer that dies on version 1 stays until `install`. Nothing is cached before that anyway.
