# gRPC: cacheable calls skipped options and lost metadata

Found by a model tester, who compared answers with plain gRPC. In the first three cases, 4 of 4 calls got the default tenant's price.

| Trigger | Cause | Fix |
|---|---|---|
| A stream tracer sets the tenant. | The builders forwarded every option to the plain transport, which a cacheable call skips. | `BuilderOptions`: only listed options keep the cache. |
| The callee reads `user-agent`. | Only the transport adds it. | The link sends the same value. |
| Brave propagates the tenant as baggage. | Brave reads `baggage` only beside `traceparent`, which is in no key. | A constant, unsampled `traceparent`, also behind the HTTP sidecar |
| A status message has `:` or `/`. | `URLEncoder` escapes more than grpc-js decodes. | gRPC's own rule, in one function |
| Metadata is named `date`, `trailer` or `expect`. | The hop-by-hop list of HTTP/1.1 was applied, also to requests. | Only HTTP/2's reserved names are removed. |

Reading found more of the kind, all fixed: a call's `ClientStreamTracer`, a service config's limits, global configurators, the channel's
authority and executor, and `shutdownNow` and `awaitTermination`, which ignored calls on links.

**Design.** Each option of a forwarding builder calls `delegate()`, so that method looks at its caller's name. Overriding the unsupported options would be plainer,
but the application chooses the version of grpc-java, and a later option would then be skipped silently. Putting the real `traceparent` in the key was rejected, because no
request with baggage would ever hit. A sidecar still removes a `date` in HTTP's format, which Node.js adds to every response.

**Regressions that a model tester found in this fix.** The event loop called the channel's executor, so with a direct or a saturated one the application's callback ran on the loop, and its next call
deadlocked the instance. The loop now hands such an executor to a virtual thread first, also a stub's own. And a sidecar cannot make the new plain calls without `grpc.address`; its refusal names that field.

**Test.** `BuilderOptionsTest` and gRPC's `TransparencyTest`.

**Cost.** Callers with different user agents or authorities no longer share the callee's entries; `ignored_metadata` can remove the former. A channel with a retry policy is uncached.

The tester's script for the baggage needed one change of its set-up, on the old code too: it now compiles the test classes that Maven resolves. Its check is unchanged.
