# Fallback cached when the timer did not wake the handler

- **Found by:** a model tester, in the fixes for cached fallbacks.
- **Symptom:** After a pool had been busy for 3 s, an undiscounted price stayed a hit: if `completeOnTimeout` fired while the handler waited for a call, after `exceptionallyAsync` or `delayedExecutor`, and after `get` with a timeout on a child virtual thread.
- **Cause:** A timeout was seen only if the timer's thread itself woke the handler's.
- **Fix:** Partial. Child virtual threads share the handler's scheduler, so their timers are seen too. One JDK thread runs all timers of `CompletableFuture`; if its CPU time changed during a run of over 20 ms that had a miss or waited for another thread, the run is not saved. Distrusting every slow run that waited for a thread would have uncached parallel computations, and missed the first form.
- **Test:** `AbandonedWorkTest.doesNotCacheFallbackOfTaskThatNeverUsesContext`, `doesNotCacheFallbackThatIsSetDuringCall`.
- **Cost:** One read of a thread's CPU time per run. In a process that keeps using those timers, a slow run with a miss is cached one run later, and a slow parallel computation is not cached. Nor is a run whose virtual threads sleep. Speed was not measured.
- **Still open:** A timed wait on a platform thread, an application's own timer that does not wake the handler, and a timeout during the handler's own computation or query. Only instrumenting the JDK would show them. See `FallbackKnownIssuesTest`.
