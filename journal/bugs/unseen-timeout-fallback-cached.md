# Unseen timeout's fallback cached

- **Found by:** a model tester, in the fix for queued tasks.
- **Symptom:** A fallback was still cached if the timer did not itself wake the handler and the executor was busy with other work, or if a full executor refused the task. A plain computation on a scheduled executor was never cached.
- **Cause:** The checks saw only direct wake-ups, and slow runs beside tasks that were blocked in calls. They took every task of a scheduled executor for a timer.
- **Fix:** Once tasks of an endpoint have used the context, its earlier results are revoked, and a run is saved only if one of its tasks did, within 20 ms, with no task blocked meanwhile. A task that completes its own future is no timer.
- **Test:** `AbandonedWorkTest.doesNotCacheRunThatMayLackOneOfItsTasks`, `cachesComputationOnScheduledExecutor`.
- **Cost:** In an endpoint that calls from tasks, a branch without tasks and a run that always takes over 20 ms are never cached. Nothing tells them from a fallback.
- **Still open:** A run of under 20 ms in which one task ran and another was refused, by an executor that is full of other work than calls. The runtime cannot see a submission to an executor. Flight Recorder can report exceptions, but a prototype took 0.4 s to start and received no event of a refused task; it was not pursued. Never caching an endpoint with tasks would also uncache all of its callers. See `FallbackKnownIssuesTest`.
