# Spring: a read through a proxy was attributed to the framework

Found by a model tester. A result that read a property of a `@Lazy Environment` stayed a hit after the property had changed.

**Cause.** The direct caller decides whether a read is the application's, and that caller was the proxy's reflection. The same
mistake hid a proxied clock, a proxied future's `isDone`, and properties that reflection or SpEL read. A `StringValueResolver` had
no hook.

**Fix.** `CallerClassifier.findCaller` looks through reflection, and from `AopUtils` to the caller of the proxy.
`resolveEmbeddedValue` is a `SETTING_READ`.

**Test.** `IndirectReadTest`, whose six cases failed before the fix.

**Cost.** Such reads have the effects of direct ones: a property disables `cacheAtCallers`, and a clock needs an expiry.
