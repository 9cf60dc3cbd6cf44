# Spring: a method whose own serializer increments a field has no hits

- **Found by:** a model tester.
- **Symptom:** A method created a serializer (2 of 2 runs) or a client interceptor (1 run) that executes `count++`, and had no hits. This is a regression: 652e321b has hits.
- **Cause:** The fix for [callbacks that a framework holds](spring-framework-holders.md) treats such an object as shared from the first read of a field, so the write counts as a change of shared state.
- **Fix:** None; the bug is open. No fix was tried, for lack of time.
  A fix would record the instances that a run constructs, and exempt them in that run. The earlier fix stays, since its bug gave stale results.
- **Test:** `SpringKnownIssuesTest.cachesRunThatIncrementsFieldOfItsOwnSerializer`, expected to fail.
