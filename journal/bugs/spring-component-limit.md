# Spring: a shared serializer is untracked after 256 instances of its class

- **Found by:** a model tester.
- **Symptom:** A method read 1,100 new instances of a serializer class and then used a shared one. After a field of that one changed, the old result stayed a hit (1 run).
- **Cause:** `SharedFields` tracks the first `MAX_COMPONENT_COUNT` instances of a class, and ignores further ones that are not beans. The same limit applies to deserializers,
  filters, interceptors, argument resolvers and advice.
- **Fix:** None; the bug is open. No fix was tried, for lack of time.
  A fix would hold the instances weakly, without a limit. Refusing to cache beyond the limit would end the hits of safe methods that create an instance in each run.
- **Test:** `SpringKnownIssuesTest.noticesChangedSerializerBeyondInstanceLimit`, expected to fail.
