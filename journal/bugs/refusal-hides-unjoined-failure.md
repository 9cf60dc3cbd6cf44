# A handler's refusal hid the failure of its write

- **Found by:** a model tester.
- **Symptom:** A handler called `putAsync` and threw `RejectedException` while the shard was down. The client got 409, which implies that the write stays, but there was none.
- **Cause:** Unjoined writes were checked only after a normal return.
- **Fix:** Their faults replace any answer of the handler. `joinAll` hid a fault behind an earlier refusal too; in a write handler it now throws the fault. So did the first of several conditional commits.
- **Test:** `WriteOutcomeTest.refusalDoesNotHideFaultOfUnjoinedWrite`, `joinAllPrefersFaultToEarlierRefusal`, `refusalOfDeferredWriteDoesNotHideFaultOfAnother`
- **Cost:** None.
