# A write to a constant path invalidated only one instance

**Found** by a model tester. After an acknowledged PUT, another instance served the old response indefinitely.

**Cause.** The write cleared the local cache, and no dependency connected the instances.

**Fix.** A constant response depends on a row of `pulse.constant_paths`, one of 4,096 per service, chosen by the normalized path
without its query. The write changes that row after the application has responded or failed. A cluster without a store refuses the
write if the service has several instances. A sidecar that crashes between the two steps leaves the old response, for a write that
was never acknowledged.

**Test.** `InboundProxyTest.writeToAConstantPathDropsItsResponsesAtEveryInstance`

**Cost.** One store read per miss and one store write per write. Constant paths do not hit while the store is down.
