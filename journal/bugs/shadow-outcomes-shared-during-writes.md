# Shadow and expired outcomes were shared while their row was written

- **Found by:** a model tester.
- **Symptom:** In shadow mode, with a write every 10 ms, 2,672 answers came from 503 runs.
- **Cause:** Shadow mode is an expiry that has always passed. An unsaved outcome has no expiry, and its reason permitted sharing.
- **Fix:** `UnsavedReason.applyExpiry` turns the reason into `DISABLED` wherever an expiry that has passed is dropped: at a failed save, a run without a save, a response without a grant, and an entry that is not installed.
- **Test:** `RunSharingTest.doesNotShareShadowOrExpiredOutcomeThatRacedAWrite`
- **Cost:** Such a miss reports `disabled` instead of its first reason.
