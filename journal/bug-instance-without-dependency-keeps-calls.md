# An instance that is cut off only from the store keeps its calls (open)

- **Found by:** a model tester.
- **Symptom:** 30 s into such a partition, 93 of 200 reads got 503 beside a healthy instance.
- **Cause:** A caller retries only what the called instance caused, and this `UNAVAILABLE` looks like an outage of the store itself.
- **Fix:** None was tried. Retrying it at every level would double the load per level in a real outage, and failing `/readyz` would then remove all instances. Callers would have to compare the failure rates of instances.
- **Test:** Open: `RoutingKnownIssuesTest`, with a service in place of the store.
- **Cost:** None.
