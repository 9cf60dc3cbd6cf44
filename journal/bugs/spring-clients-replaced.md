# Spring: the starter replaced the application's HTTP clients

Found by a model tester. None of these needed a cacheable method.

| Effect | Cause | Fix |
|---|---|---|
| Feign calls lost the trace, and got the default tenant's prices. | The routing capability had no order, so it wrapped Micrometer's client and never called it. | It is the innermost capability. |
| A call to an outside host hung, although it had a timeout of 0.5 s. | The last customizer replaced the request factory by one from the global settings. | The router wraps the builder's own factory or connector. |
| Compressed responses failed to decode, and a callee that binds `User-Agent` answered 400. | The replaced client did both. | `CallSettings` and `ContentCodings` do what it would have done, including Feign's compression of requests. |
| A call by name ignored its client's read timeout. | Only `request_timeout` applied. | A shorter timeout ends the wait, and the callee continues, as over plain HTTP. |
| A `WebClient` POST failed after it had run, and cookies were split or lost `SameSite`. | `HttpCookie.parse` throws for a value with quotes. | Netty's decoder, as in Reactor, and one `Cookie` header |
| An application's `TaskDecorator` was ambiguous, or silently dropped. | The starter defined one too. | Deleted. The agent already follows tasks into these executors, and every test passes without it. |

**Which transports a link may replace.** A factory can add headers, so skipping an unknown one changes the request. A link replaces the factory that Spring Boot has built from its properties alone,
and an application's own only if it is one of the two for the JDK's clients, which cannot add any. Everything else makes plain calls, with a warning, until its class is in `pulse.trusted-calls`. Accepting Apache's, Jetty's and
Reactor's by class would keep more hits, but their clients have default headers and interceptors that cannot be inspected.

The first version accepted Feign's adapters by class, and a model tester lost a tenant's header through one client's own configuration. Only Spring Cloud's own bean counts now.
The same tester found that a JDK client's redirect policy was ignored.

**Rejected.** Routing in a last interceptor needs no reflection, but the application can add one after it, and any interceptor makes Spring buffer the bodies of
outside calls. Dropping `Accept-Encoding` is simpler than decompressing, but changes the callee's request, and fails for a callee that always compresses. `@Fallback` on the
decorator would still have made libraries' `@ConditionalOnMissingBean` back off.

**Test.** The starter's `TransparencyTest` runs two applications with and without the cache. It found one more difference: the bridge replaced the
caching and tracing headers of every GET by service name, also of responses that no caller may cache. Those now keep them.

**Cost.** An application whose customizer sets another factory must resolve the service's name, and its calls are not tracked. With a read timeout below
`request_timeout`, each call starts a virtual thread; that was not timed. The first version created its `FutureTask` inside the run, which then owned a future that another thread completed, and never hit.
