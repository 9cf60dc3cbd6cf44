# A sidecar deadlocked at its first call of a DNS service

**Found** by a model tester. The first outbound call of a service with `dns` membership, or a failover within such a service, got
no response, and neither did any later request.

**Cause.** `Membership.getRouter` queued the start of the lookup on the event loop and then waited for its result. Java handlers
call it on their own threads, but the sidecar calls it on that loop.

**Fix.** Nothing waits any more. `ServiceRouter` defers each call until the first lookup has ended, through the hook that the
store's routes already use, so the call's deadline applies too. Starting the lookup off the loop was rejected: a slow name server
would still have blocked it.

**Test.** `OutboundProxyTest.firstCallOfADnsServiceGetsAResponse`, which hung before.

**Cost.** None known.
