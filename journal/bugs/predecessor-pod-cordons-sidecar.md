# A sidecar took its predecessor's termination for its own

- **Found by:** a model tester.
- **Symptom:** In a StatefulSet, a new pod stayed unready for good if the EndpointSlice still had the old pod when it started.
- **Cause:** Only the name identifies a pod, and the cordon was never undone.
- **Fix:** The cordon follows the latest list. A pod never stops terminating, so a later entry that is not terminating is the new pod. Until then no caller has its address anyway.
- **Tried:** Comparing addresses fails if the new pod gets the same one, and a uid would need a further setting in each pod. A model tester showed that the first version also undid an operator's drain; the cordon now keeps both requests (`terminationAndZoneDrainDoNotUndoEachOther`).
- **Test:** `DiscoveryTest.servesOnceItReplacesItsTerminatingPredecessor`. It replaces an expected failure that required a comparison of addresses. The tester's script needs `PULSE_DEPLOYMENT_ID`.
- **Cost:** None.
