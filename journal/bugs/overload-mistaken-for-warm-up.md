# A gateway took an overload for a warm-up, or for the usual latency

**Found by** a model that [restored former tests](../restored-tests.md). Both cases passed at 2d9a8184, and failed from [the single limiter](../one-limiter.md) on.

| Case | Cause | Fix |
|---|---|---|
| Compilers became busy again during a small overload, and the limit jumped from 31 to 512. | Only a queue of 2,048 requests ended the warm-up, and shedding keeps the queue short. | The warm-up does not resume within 3 s of a refusal. |
| A gateway that started in an overload admitted everything. | The absolute threshold had become one relative to the endpoint's own latency, which it learned from queued requests. | Reported first successes leave the target at 30 ms if the cluster runs more than 256 of the endpoint's requests. Fewer cause no overload, so a small cluster of new JVMs still learns its latency. |

**Tests.** Two former expected failures in `AdmissionKnownIssuesTest`, unchanged.

**Cost.** None measured. After its first unreported success, such a gateway still tolerates up to 200 ms until the overload pauses.

**Open.** A queue inside handlers is still shed only once requests time out. Its test has a latency that grows by 1 ms per ms, and `UnreportedQueueTest` requires that a third of that slope refuses nothing. No signal but the slope separates them.
