# How the Spring starter finds a method's inputs

The detectors of clocks, files and shared state below were later replaced by a [closed set](spring-closed-set.md).

## The problem

The first starter ran a method on a new virtual thread, with arguments decoded from its key, so that thread-locals were "absent by
construction". That made results independent of them, and wrong: `de-DE` got `1,234.50`, a user was a guest, a lazy collection
threw, and a `Set` came back reordered. It found outside calls by intercepting `RestClient` and `RestTemplate`, so a Feign call was
cached with no dependency (3,451 stale replies before the audit noticed). A list of clients is never complete.

The rule now: a method returns what it returns without the annotation, and what is not shown to be tracked is not cached.

## Detecting I/O

| Option | Assessment |
|---|---|
| More client interceptors | Fails open for every client that is not listed. |
| JFR's socket events | Delivered after the save, and absent for native Netty. By argument only. |
| `/proc/thread-self/io` | Describes the carrier, not a virtual thread. By argument only. |
| An agent that instruments the JDK's sockets and Netty's pipeline (chosen) | Sees every Java client. Needs the attach API; without it nothing is cached. |

The agent uses the JDK's class-file API, and Byte Buddy only to attach, because Hibernate brings its own Byte Buddy version. It keeps
the original stack maps: generating them needs every class that a method mentions, and Spring's mention optional ones.

An asynchronous client does its I/O on a thread that cannot know for whom it works. The old answer, "no result is saved if any
unknown thread did I/O meanwhile", would now include every Kafka poll and metrics push. So the counter is consulted only for a run
that submitted to or waited for another thread. Hooking only `park` would miss a future that is complete before `join`, so the hooks
are on the APIs. A method on one thread never loses a save to background I/O.

## Thread-bound state

| Option | Assessment |
|---|---|
| Key on the whole HTTP request | No agent needed. But every cookie and request id splits the cache, and a tenant that a filter looks up is still missed. |
| Always key on the user and the locale | Splits shared results, and misses custom thread-locals. |
| Refuse any run that reads a thread-local | Safe, but a multi-tenant service would cache nothing. |
| Learn the key from what runs read, as `Vary` does (chosen) | Shared results stay shared, and each tenant gets hits. |

A read of an *unset* variable is an input too; otherwise the result without a tenant is served to a tenant. Leaving unset values out
of the key would keep old entries reachable when the list grows, but a lookup with the shorter list can then race with a save and
hit. So the key covers the whole list.

Most thread-locals are buffers. A list of framework packages alone would make an application's `ThreadLocal<NumberFormat>` prevent
caching. A value that cannot be encoded and that this request has not touched before the method is therefore ignored.

Three inputs are read *before* the method, so no hook sees them: Hibernate's tenant and filters (open-in-view opens the session in
an interceptor), entities already in the session, and settings on a held connection. The first is always in the key, and the others
bypass the cache.

## What is cached

The rendered response, because `Page` has no JSON round trip and lazy associations load during rendering. But a hit then has no
return value for `@PostAuthorize`, an aspect or a `ResponseBodyAdvice`. Moving the cache outside them would skip authorization and
freeze request ids. So a stack walk decides on each call, and such methods cache an exact copy of the value, or nothing.

The node could not run a handler on a foreign thread, so `EmbeddedEndpoint` was added. The audit can no longer run a method by
itself; it replaces a sampled hit by a run, which costs that one client a miss. A forwarded request that may be cached at callers
no longer calls its own method over a link, so its bytes are stored once.

## Tasks, fallbacks and side effects

A model-made review then got tenant a's answer for tenant b in two ways: `Baggage.current().asMap()`, and the MDC in a task on the
application's own pool. It found stale hits behind `@Cacheable(sync = true)`, MyBatis and anything inside `supplyAsync`, a cached
fallback of a disconnected Lettuce client, and hits that skipped a method's changes to thread-locals. Three of the causes were lists
(of baggage getters, of cache methods, of refusal exceptions). The fourth was that another thread was judged only by its I/O.

| Question | Options | Chosen |
|---|---|---|
| How does a task get its submitter's scope? | Never caching a method that uses a thread excludes Spring Cloud's circuit breaker, whose time limiter runs every call on a pool. Wrapping the task in `execute` breaks priority queues, `remove` and `afterExecute`. | Register the task by identity, and look it up at the call in `runWorker`, `doExec` and `runWith`. A task whose start or end is not seen prevents the save. |
| What about other hand-offs? | Matching each future with the thread that completed it needs hooks on every assignment in `CompletableFuture`, and still accepts `foreign.thenApply(f)`. | A send to a blocking queue or an event loop, or a wait without a task, prevents the save. The I/O counter stays for the rest. |
| How is a fallback recognized? | A longer list of exceptions fails open. | Any new `Throwable` prevents the save, except for a short list of deterministic ones. |
| How are side effects handled? | Replaying them on a hit needs copies of arbitrary objects. Waiting for a later read misses advice that reads only for some requests. | Compare arguments and inputs before and after the run. Only what cannot be compared (buffers) or is usually harmless (the MDC) waits for a read, and is not saved until one whole request has shown none. |
| Who reads baggage? | A stack walk on each read of the tracing context would run dozens of times a request. | Hook every accessor of the data, and walk only there, to exclude the tracer itself. |

Only the chosen options were built. Other caches remain a list, now of interfaces instead of methods: a hit in a `HashMap` looks like
any other read of memory. The agent therefore parses the header of every application class; that cost was not measured.

A task that the agent adopts may be an event loop that this request happened to start. So its raw I/O still counts as unknown, and
all of its work does once the request has ended. Only `wrapExecutor` and `runDetached` declare that a task works for nobody else.

What went wrong on the way:

- Prometheus schedules a timer whenever it samples an exemplar, so random methods had "a task still running". Delayed tasks are no
  longer adopted.
- A future completes before its task ends, and on three busy cores the waiter often won that race. A run that has awaited a result
  now waits up to 5 ms for its tasks.
- Hooking `CacheAspectSupport.execute` made every Feign call uncacheable, because Spring Cloud passes them all through it.
- The tests of tenant sources could not fail: Hibernate's tenant came from the same header, and is in every key. Running the new tests
  on the old code revealed that.
- "It did network I/O" after start-up was the driver's lookup of column types, which Hibernate asks for on native queries, once per
  connection and through a result set that has no proxy.

## Refusals without an exception, and the audit

Three cases had only been documented. Each got a test before any change.

| Case | What the test showed | Outcome |
|---|---|---|
| A pool leaves one tenant on the defaults | No fault. The pool runs inside the method, so the header or thread-local that it reads is in the key, even when it is unset. | The test stays. |
| A fallback without an exception | Lettuce's `isOpen()` gave a cached fallback. By reading, so did `getNow`, since the 5 ms wait for tasks hid that it came too early. | A hook on the *result* of such checks. Marking every call would exclude each successful `tryAcquire`, which a bulkhead makes for all requests. |
| A plain map as a cache | A stale hit, which the audit finds once the map has changed. | It is a mutable field. Hooking `Map.get` would need a stack walk per call, and could not tell a cache from a constant table. |

Looking for siblings of the first case found two real ones. A tenant in an attribute of a span or an observation was in no key; such a read
now prevents the save. And a Tomcat valve runs before the request's listeners, so its thread-local, if it had no encoding, was taken
for a buffer, and one tenant's result was cached under a key without the tenant. The request's state now starts in a first valve.
Other servers have no such valve, so there no thread-local is taken for a buffer. That is unit-tested; no such server was run.
That test started a pool before the agent attached, whose tasks then never counted as finished. The agent now precedes ordinary beans.

A timer counts if it became due before the run ended, whether or not it ran. Observing it would need a registration per timer, and
Reactor's `timeout(duration, fallback)` creates no exception.

Wrong guess: the audit finds whatever depends on a field. It skipped the comparison if its own run had an untracked input. So the fallback in
`isAvailable ? callOutside() : "fallback"` stayed cached for good, at a sample rate of 1. The starter now compares such a run. For a
result that a caller holds, and in the Java API, the mismatch revokes the endpoint's results without an alarm, since the untracked
input may be a callee that has failed its own audit.

## Measurements

The previous example (JDBC and `RestClient`, unchanged sources) on the released starter and on this one. All processes and the
client shared 3 cores of a machine with a load average of 18 to 48, so these are rough. Three alternating runs; medians of each.

| | Released | Now |
|---|--:|--:|
| Hit, 114 B | 0.43 to 0.54 ms | 0.58 to 0.64 ms |
| Hit, 1 MiB | 8.1 to 9.0 ms | 2.9 to 3.0 ms |
| Miss in three services, 114 B | 10.1 to 12.7 ms | 12.5 to 14.4 ms |
| Miss in three services, 1 MiB | 59 to 68 ms | 42 to 48 ms |
| Storefront CPU per hit under `wrk`, 114 B (one start each) | 63 to 73 µs | 94 to 99 µs |
| The same, 1 MiB | 4.6 to 6.6 ms | 1.35 to 1.38 ms |

The third run of each overlapped a test run on the same cores. The miss also includes the derivation of SQL dependencies, which replaced declarations at the same time. Goodput was still rising
with JIT compilation when the runs ended, so it is not compared.

A small hit costs about 30 µs more. In a profile, building the key is 27% of the samples, the stack walk 9% and the thread-local hook
5%, with no single hot spot. Class ids in place of names, a memoized frame test and fast paths for empty values gave 93 to 101 µs:
no gain above the noise, so they were dropped. The next step would be to key on the request's method, path and `Accept` as one input
instead of recording the dozen reads that rendering makes.

The new example (JPA, Spring Security, Feign) against itself without the starter, store or triggers, one start each, on the same 3
cores at a load average of 46 to 50:

| | Without the cache | With it |
|---|--:|--:|
| Repeated read, small / 1 MiB | 7.8 / 35 ms | 0.98 / 4.7 ms |
| Read after a write (a miss in three services), small / 1 MiB | 8.6 / 35 ms | 22 / 55 ms |
| Price write, small / 1 MiB | 5.3 / 20 ms | 18 / 37 ms |
| Goodput in three 5 s runs, still rising | 233 to 341/s | 544 to 828/s |

A small miss costs 2.5 times the plain request here. It runs rarely in this workload, so its code is probably less compiled than the
baseline's, but that has not been checked. [spring-cost.md](spring-cost.md) has later profiles.

## What spring-petclinic-microservices showed

Three of its services ran from their executable jars, with one dependency, the annotation on every GET, and a PostgreSQL schema.

- Nothing was cached: Brave reads baggage fields whenever a span starts. The hook now covers only the overloads that applications use.
- Every commit failed with `NoSuchMethodError`. Spring Boot manages Jackson 3.1, which replaces this project's 3.3 in an application,
  but not in this build. The starter's tests now run on Boot's version.
- Each start logged a warning about a composite meter registry. The meters are now bound to each registry.
- A method that was also `@Cacheable` reported `lossy_encoding`. It now says what to remove.

After that, the six other GET methods hit on their second request, were fresh after writes, and kept hits after unrelated ones.
