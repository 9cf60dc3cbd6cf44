# Writers without a build erased members of untyped rows

- **Found by:** a model tester (the sidecar), and a model developer by reading (the others).
- **Symptom:** After a restart of its sidecar, an old application erased the new version's member in 8 of 8 rows, in 5 of 6 restarts.
- **Cause:** The store skips the check for a writer without a build, and three writers had none. A sidecar served while it was still reading the declared version. A gRPC application never had one. And an instance whose first call to the store had failed took the cluster version for 1, at which no build is sent.
- **Fix:** A sidecar's write waits for that read. A gRPC application's build is a hash of its class path. At cluster version 1, a write of untyped JSON waits for the registration, whose answer shows the real version.
- **Test:** `OutboundProxyTest.restartedSidecarWritesOnlyWithTheDeclaredVersion`, `UntypedRowTest`. The third case has no test.
- **A tester of the fix** found that a cycle of links in a class directory stopped the start (`BuildIdsTest.ignoresACycleOfLinks`), and that the jars of a manifest's `Class-Path` were not in the hash.
- **Cost:** A sidecar that starts while the shard with its declaration is down refuses writes to the other shards too.

Refusing every removal by a writer without a build, at the store, would cover all three. But such a writer's own new members would have no protection, and an application that declares no version could never remove a member from another service's rows.
