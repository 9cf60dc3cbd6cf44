# Spring: state behind a framework's object was untracked

- **Found by:** a model tester, on real processes.
- **Symptom:** A hit survived a change of a bean that a serializer, an entity listener, an interceptor, an advisor or the controller's library superclass had read. So it did
  with a shared `Mono.cache()`, a replaying sink, a loaded entity's list and a `PageImpl`.
- **Cause:** Snapshots end at [verified classes](spring-library-objects.md), and only the fields of beans and filters were recorded one by one.
- **Fix:** Serializers, deserializers, client interceptors, advice and entity listeners own shared fields too. A lambda of a `@Bean` method reports the beans that it has
  captured, and a run records the fields that its bean inherits from a library. Like a future, a hot publisher may be used only by the run that created it. Snapshots enter
  Hibernate's collections and Spring Data's pages.
- **Test:** `FrameworkHolderTest`
- **Cost:** A bean that inherits a mutable field from a library is cached only at the callee, and so is a shared page. Even a constant `Mono.cache()` in a field prevents hits.

The first version took a run's assignment to its own serializer for a side effect, as another model tester found. Now only a read makes such a callback shared.

## Still open

Any other callback that only a framework holds, such as `Mono.fromSupplier(rate::get)` (`SpringKnownIssuesTest.noticesChangedStateOfUnknownCallback`). No code of the
application runs there, and [comparing the frameworks' objects](spring-library-objects.md) ended nearly all hits.
