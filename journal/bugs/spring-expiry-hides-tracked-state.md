# Spring: an expiry hid a gRPC call and a bean's `BitSet`

- **Found by:** a model tester.
- **Symptom:** A controller with an expiry called a gRPC service of the cluster. 12 of 12 reads after an acknowledged write had the old price.
- **Cause:** An expiry excused every unlisted call that one pattern did not name, and every shared object whose class was not on a list of mutable types. The gRPC hit did no I/O, and recorded no dependency.
- **Fix:** An expiry permits a closed list of clocks, random numbers, files and flag clients (`ExpiringInputs`); both open lists are gone. A client context, and a `@PulseCacheable` method inside another integration's run, report themselves to the enclosing run, which no declaration overrides.
- **Tried:** Ending the checks at the first such call. The reason of a miss then hid a later, more exact one, and the log named one declaration for each restart. Such causes are still collected. The reproduction's build step needed `test-compile` in place of `compile`, on the old code too; its check is unchanged.
- **Test:** `RepeatedUseTest.missesOnEveryRun`, `CheckedRunTest.reportsUntrackedClientDespiteDeclarations`. Two cases that pinned the old rule, a shared `ByteBuffer` and a SpEL parser under an expiry, no longer hit.
- **Cost:** Other libraries need a declaration beside `expireAt`.
