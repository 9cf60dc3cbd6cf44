# The proxy replaced a write's request id

**Found** by a model tester. Two deposits with their own `X-Request-Id` arrived with the inbound request's, and the callee dropped
the second as a duplicate.

**Cause.** The header counted as tracing data, which calls inherit.

**Fix.** A write has no cache key, so it carries its sender's header in the message and inherits none.

**Test.** `OutboundProxyTest.writeKeepsItsOwnRequestId`

**Cost.** An application that wants the inbound id on its writes must copy it.
