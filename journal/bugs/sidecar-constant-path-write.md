# A write to a constant path left old responses

**Found** by three model testers. After an acknowledged PUT, another instance served the old response indefinitely. After the first fix, it
still did if the writing sidecar was killed or the write outlasted its timeout, and without a store callers were stale for a moment. After the second, a path
stayed a hit during its write if there was no store, and 10,000 expired rows made the batch that deletes them too large.

**Cause.** The write cleared the local cache, and no dependency connected the instances. The first fix changed a store row only after the
write, so nothing covered a write that ended unseen, and its local clear did not wait for callers.

**Fix.** A constant response depends on a scan of `pulse.constant_writes`, in one of 4,096 buckets per service, chosen by the normalized path
without its query. A write first adds a row there, which prevents saves, and removes it once the application has responded. Otherwise the
row counts for 10 minutes. A random version row keeps a suspended result from resuming on equal bytes. A cluster without a store refuses the
write if the service has several instances, and keeps that state in memory. Rows are ordered by their end, so both scans are one short page.

**Test.** `InboundProxyTest.writeToAConstantPathDropsItsResponsesAtEveryInstance`, `ConstantWriteTest`

**Cost.** One scan per miss, and a scan and two store writes per write. While the store is down, constant paths do not hit and their writes get 503.
