# Overload behind a connection pool timed out every request

- **Found by:** a model tester; a model developer reproduced it with a pool.
- **Symptom:** At twice the capacity, a cluster sometimes refused nothing while reads took seconds. With handlers that wait for a pool of 10 connections, at twice its 200 queries a second, every request got 504 from the fifth second on, and still 10 s after the load had fallen.
- **Cause:** Admission reacted only to queues that a process reports. A request that waited inside a handler freed its slot and raised the limit.
- **Fix:** `BacklogLimit` detects the steady growth of an endpoint's least latency, and then refuses what cannot finish in half of the timeout. In the same run, 198 requests a second succeeded, the rest got 503 at once, and none timed out.
- **Test:** `BacklogLimitTest`
- **Cost:** Admitted requests still take half of the timeout. A latency that rises steadily beyond that without a queue causes refusals for up to half a minute. An endpoint with some fast successes is not limited.
