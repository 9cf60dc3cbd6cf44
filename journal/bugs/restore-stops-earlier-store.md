# A restore stopped the leaders of an earlier release

**Found by** a model tester. They crashed on the restore's marker, also after restarts.

**Cause.** The command did not check the store's release, and earlier leaders decode layout rows only after their commit.

**Fix.** `restore` and `reshard` require a store id, which exists only once every shard runs this release.

**Test.** `RestoreTest.storeWithoutAnIdGetsNoMarker`.

**Cost.** The refusal takes 10 s, because a store that has just started has no id yet.
