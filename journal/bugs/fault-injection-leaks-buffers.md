# The tests' fault injection leaked buffers

**Found by** Netty's leak detector, in the store's election and failover tests. The first suspects were in the product: the new `FrameCumulator`, and connections that close with queued writes.

**Cause.** With `-Dio.netty.leakDetection.level=paranoid`, both reports named `NetworkFaults.InboundQueue` as the last holder. It keeps the bytes of a blocked connection and retries on a timer,
which a stopping event loop cancels. The delay in the replication tests' `TestGroup` had the same flaw.

**Fix.** The queue releases its buffers when it leaves the pipeline, and a cancelled delay releases its own. The product is unchanged.

**Test.** `NetworkFaultsTest`. One more paranoid run of those tests and of the link, TLS, congestion and snapshot tests, with a garbage collection every second, reported no leak.
