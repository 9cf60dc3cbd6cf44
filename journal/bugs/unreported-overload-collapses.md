# Overload behind a connection pool timed out every request

- **Found by:** a model tester; a model developer reproduced it with a pool.
- **Symptom:** At twice the capacity, a cluster sometimes refused nothing while reads took seconds. With handlers that wait for a pool of 10 connections, at twice its 200 queries a second, every request got 504 from the fifth second on, and still 10 s after the load had fallen.
- **Cause:** Admission reacted only to queues that a process reports. A request that waited inside a handler freed its slot and raised the limit.
- **Fix:** Partial. Once an endpoint's least latency has grown until most requests time out, `BacklogLimit` lets the queue drain, and then refuses what cannot finish in 60% of the timeout. In the same run, nothing succeeded from second 5 to 20. Then 197 requests a second succeeded, and the rest got 503 at once. A first version acted on the growth alone and prevented every timeout, but a model tester showed that it refused 40 to 50% of slow requests with jitter or in bursts on an idle cluster.
- **Test:** `BacklogLimitTest`; open: `AdmissionKnownIssuesTest.limitsBacklogAtTwiceTheCapacityWithoutCongestionReports`
- **Cost:** Admitted requests take 60% of the timeout. After such timeouts, an endpoint whose normal latency is 60 to 70% of the timeout can stay limited. An endpoint with some fast successes is never limited.
