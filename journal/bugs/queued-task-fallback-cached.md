# Fallback of a queued task cached

- **Found by:** a model tester.
- **Symptom:** After a callee's pause of 1 s, 56 of 60 fallback prices of `supplyAsync(call).completeOnTimeout(...)` stayed hits, also after a later write.
- **Cause:** Abandoned work was noticed only when its task used the context. These tasks timed out in the pool's queue, and never ran.
- **Fix:** The runtime schedules the handler's virtual thread, so it sees who wakes it. If a timer ends a wait other than a sleep, the result is not saved, whatever the timeout's length. For timers that the handler's thread never sees, a run of over 20 ms is not saved if it may have tasks and tasks were blocked in calls meanwhile. Refusing every handler that waits for another thread would also have uncached parallel computations.
- **Test:** `AbandonedWorkTest.doesNotCacheFallbackOfTaskThatNeverUsesContext`, `doesNotCacheFallbackOfTaskQueuedBehindBlockedTask`.
- **Cost:** One stack trace per wake-up from a future or lock. Slow handlers with tasks are uncached while tasks miss slowly. Speed was not measured.
- **Still open:** A handler that polls a task, in an endpoint whose tasks never use the context, does nothing that the runtime can observe. See `FallbackKnownIssuesTest`.
