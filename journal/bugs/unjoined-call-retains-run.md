# An unjoined call kept its finished run in memory

- **Found by:** a model tester.
- **Symptom:** A handler started an optional call, read 600 kB and returned. With that callee paused, the gateway exited with `OutOfMemoryError` within 3 s.
- **Cause:** The run left the budget when it ended, but the pending call reached it by three paths: its scope's responses and read set, the finished virtual thread's task, and the congestion listener, which was the request.
- **Fix:** `CallScope.release` drops what the scope received, the thread drops its task when it starts, and the listener drops the request when that completes. The requests of pending calls stay in the budget until they end. Keeping the whole account open instead would have been simpler, but would refuse the endpoint for as long as an optional service is paused.
- **Test:** `RetainedMemoryTest.unjoinedCallRetainsNoValueOfItsRun`, `RunMemoryTest.pendingCallsCountAfterTheirRun`. The first version of the former passed on the old code, because its link was not established and the call failed after 3 s.
- **Cost:** One more uncontended lock per run. Calls outside a handler still have no budget.
