# A sidecar cached fallbacks for failures that it had not seen

**Found** by a model tester. After a pause of 1.3 s, an application's outbound timeout of 1 s expired, and its price without the
discount stayed a hit. So did a fallback for the proxy's own 503.

**Cause.** The proxy infers a timeout from a closed connection or a pending request. After a pause it can read the events in
another order, and a paused application can time out before it sends anything. The 503 replaced a response that the proxy had
already counted as delivered.

**Fix.** The server reports replaced and cut responses to the proxy. For timeouts, the one certain fact is that the run lasted at
least as long as the timeout. `SlowResponses` saves a response that took 50 ms or more only if it repeats the previous,
non-overlapping one for its key. Never caching slow runs was rejected, since they gain the most. Still open: a timeout below 50
ms, or the same unseen timeout in two successive runs. Those are indistinguishable from a correct response unless the application
says so.

**Test.** `FallbackTest`, `ReplacedResponseTest`. On processes, 0 of 28 fallbacks after pauses were cached, and 0 of 8 after the
503.

**Cost.** One more miss per change for a slow route, and no hits for a slow route whose output varies.
