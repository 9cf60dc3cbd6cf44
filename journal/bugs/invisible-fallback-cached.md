# A fallback whose cause the runtime cannot see is cached (open)

- **Found by:** model testers, in the fixes for cached fallbacks.
- **Symptom:** A fallback stays a hit after polling, after one refused task, after a timed wait on a platform thread, or after a timer that does not wake the handler.
- **Cause:** The runtime sees the uses of the context, and who wakes the handler's virtual threads. In those terms, each case is identical to a run that must be cached:

  | Fallback | Safe run with the same observations |
  |---|---|
  | `getNow(-1)` of a queued task | `return -1` |
  | One task ran, and the next was refused | A branch with one task |
  | A pool thread's `await` times out after 50 ms | A pool thread computes for 50 ms |
  | The handler's timer fires during a query or computation | Another request's timer is set or cancelled meanwhile |

- **Fix:** None; no rule over these observations is exact. The strictest one was tried: save no run of an endpoint with tasks, none that waited for another thread, and none beside any timer. It closed the last three cases, but not polling. Parallel reads and computations then never hit, and four tests of `AbandonedWorkTest` failed. Running a handler twice does not help, because a busy pool gives the same fallback twice. Instrumenting the JDK, as the Spring integration does, would show submissions, refusals and timed waits. That was not tried: it needs an agent in every service and test, and still cannot see a poll of a field that a task sets.
- **Test:** Open: `FallbackKnownIssuesTest`
- **Cost:** Of the existing rules: one endpoint's blocked tasks keep the threaded endpoints of the whole instance uncached meanwhile. Counting per endpoint would cache the fallbacks of others that share its executor, such as the common pool.
