# A proxy or a stub was exempt from the checks because of its supertype

- **Found by:** a model tester.
- **Symptom:** With one true declaration of a bean's logging method, 5 of 5 gRPC reads through that bean's proxy were stale. A hand-written subclass of `AbstractBlockingStub` read a mutable static field, and 4 of 4 reads were stale.
- **Cause:** An object was accepted if any supertype had a declared member, on the assumption that all other calls would be checked as a library's. A call through an application's type is not. Every direct subtype of protoc's base classes, and every class named `*Grpc`, counted as generated.
- **Fix:** An unchecked class with a supertype of the application needs a declaration of all members, also in a `@PulseConstant` field. Generated code needs protoc's annotation or members, both to skip instrumentation and to match an entry. The marker `$Hibernate`, which also matched a nested class such as `HibernateSettings`, is now Hibernate's four exact suffixes.
- **Test:** `CheckedRunTest.acceptsProxyOnlyIfAllMembersOfItsTypeAreDeclared`, `instrumentsClassWhoseNameResemblesAGeneratedOne`, `HandWrittenStubTest`
- **Cost:** Class files are read once for each generated class. Stubs without `@GrpcGenerated` no longer hit.
