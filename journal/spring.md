# Where the Spring starter caches

This is the first design. Its cache point, its keys and its detection of outside calls were replaced; see
[spring-inputs.md](spring-inputs.md).

A hit must not skip a filter, a handler must see only its key, and the audit must be able to run a handler with no client
request. Only the chosen designs were built; the others were rejected by argument, not by measurement.

## The cache point

| Option | Assessment |
|---|---|
| An embedded sidecar in front of Tomcat | The cheapest hit, but it skips Spring Security. |
| The last servlet filter, keyed by the HTTP request | The controller still sees the security context, the session and other thread-locals. The audit would need a synthetic servlet request. |
| The innermost method advice, keyed by the arguments (chosen) | Everything else in Spring still runs. The body runs on a new virtual thread, so thread-locals are absent by construction. |

The cost is that a hit decodes JSON and Spring encodes it again: 5.3 ms for 1 MiB against 0.57 ms for a small response, both
including HTTP. A round trip can also change a value (`1.10` in a `Map<String, Object>`), so each miss verifies it, and returns
the original uncached if it differs.

Exceptions must reach `@ExceptionHandler` as objects. Running a failed method again on the request thread would be simplest, but
doubles the load at each level of a failing chain. The handler parks the exception in a map instead.

## Hits at callers

Caching at every level means that a caller's hit never reaches the callee's filters, which contradicts the first requirement.
So it is opt-in per method and never applies to a request with a principal or credentials in standard headers. Misses use the
sidecar's loopback client, and so pass the real filter chain with no second HTTP implementation. The forwarded request then calls
the method's endpoint over a link, which makes `pulse cache off` and the audit apply per method, but stores the bytes more than
once. A miss in all three services takes 1.4 to 1.5 times as long as the plain request. It has not been profiled.

## Other threads

A pool thread cannot know for whom it works. Refusing every query without a context would break migrations, scheduled jobs and
listeners. Instead, such an operation increments a counter, and no result whose run overlapped it is saved. That costs hits, not
correctness, and a metric names it.

## RestClient and transactions

An interceptor that diverts requests to links would skip the application's later interceptors, including those that add
credentials. A request factory alone is silently replaced by the application's own. The starter uses the factory to route and
the interceptor to detect.

`TransactionSynchronization.beforeCommit` runs before JPA's final flush, so the barrier is in `Connection.commit`. JPA itself
has not been tested.

A wrong guess: that `@Validated` advice would be ordered inside an `AbstractAdvisingBeanPostProcessor`'s advice and be skipped.
The test written for it passed. The post-processor became unordered anyway, so that the order does not depend on that.
