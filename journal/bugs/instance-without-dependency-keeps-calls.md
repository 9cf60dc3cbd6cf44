# An instance that is cut off only from a dependency kept its calls

- **Found by:** a model tester.
- **Symptom:** 30 s into a partition between one instance and the store, 93 of 200 reads got 503 beside a healthy instance.
- **Cause:** A caller retried only what the called instance caused, and this `UNAVAILABLE` looks like an outage of the dependency itself.
- **Fix:** The direct caller repeats such a read once, at an instance that has had no such failure for 10 s. An answer proves that the first instance is cut off, and `DependencyMonitor` then diverts its calls. In a real outage every instance fails once, and the retries stop; levels further up never retry. Writes are not repeated, but avoid an instance after its failure. Failing `/readyz` was rejected, because an outage would remove all instances.
- **Test:** `UnreachableDependencyTest`. On real processes with dropped packets (one run each, 50 requests a second), about half of the requests failed for the whole partition before. Now none failed from 5 s after the loss of the store, or from 35 s after the loss of a service. An outage of the store gave the same statuses as before.
- **Cost:** Up to five copies of reads a second from each caller to a cut-off instance. Until that instance gives up a silent link, its calls still time out: it cannot tell the partition from a pause of its callees. A client's request to a cut-off gateway gets 503; choosing a gateway is up to the load balancer.
