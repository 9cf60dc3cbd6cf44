# Spring: thread-locals were unchecked with `cacheAtCallers`

- **Found by:** a model tester.
- **Symptom:** A `ThreadLocal<Clock>` gave 20 of 20 reads an ended sale's price, and a `ThreadLocal<SecureRandom>` gave 100 requests 10 codes. A thread-local `Instant::now`, and a shared object that the run bound to a `ScopedValue`, were stale without that option too.
- **Cause:** A forwarded run has no key of its own, so only a pending initializer was checked. A key has a method reference's class, but not its target. A scoped value's object counted as a part of the key although the key had the earlier binding.
- **Fix:** A forwarded run checks each value that it has not set itself as a shared object. A lambda in a key has its target checked. Only the binding from before the run is a part of the key.
- **Tried:** Excepting the frameworks' variables by their owner's name. The test failed, because its controller is in one of those packages, as Spring's sample applications are. The owner's class now decides. The check of a pending initializer stays, because the value of `withInitial(Instant::now)` is immutable.
- **Test:** `RepeatedUseTest.missesAtCallerOnEveryRun` and `missesOnEveryRun`
- **Cost:** One identity set for each forwarded request.
