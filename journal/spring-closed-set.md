# The Spring starter accepts a closed set

## The problem

The starter cached every run in which no detector found an untracked input. It had hooks for clocks, random numbers, files and
native code, and it compared the object graph behind each shared field on every hit. Each review found another shape that no detector
knew: a library's static state, a callback in a `Mono`, SpEL, `@Value` of a prototype, a change that was undone during the run. Seventeen
expected-failure tests gave wrong answers. [spring-inputs.md](spring-inputs.md) describes those detectors.

A prototype compared three repairs on those tests. Counting the frameworks' clock reads too fixed 3 and ended the hits of two of the
example's four reads. Requiring two equal runs fixed 7. An allowlist fixed all 17, so the starter now uses `core/determinism`.

## What stays in the starter

| Part | Why the allowlist does not replace it |
|---|---|
| Hooks for I/O, other caches, tasks, futures and fallbacks | Permitted calls reach them: a `RestClient` may be untracked, and Hibernate may have a second-level cache. An expiry also permits unlisted calls, and must not hide a tracked query or cache a fallback. |
| `CallerClassifier` | Thread-locals are keyed, and only the stack tells whose they are. |
| `SpringObjects` | A proxy runs advice with no call in the application's code, so advice needs a closed set of its own. |
| `Hook.DECLARED_CODE` | `T(System)` in `@PreAuthorize` or `@Query`, and `@Past`, read the clock inside permitted libraries. Deleting the clock hooks alone would have made these stale. |

## Collections in `@ConfigurationProperties`

Spring binds an `ArrayList` even to a record, so the rule for shared values would refuse most configuration. These options were
assessed by argument only.

| Option | Assessment |
|---|---|
| Treat them as constant | Stale after any in-place change. |
| Replace them by unmodifiable or observing copies | Changes what the application may do with its own objects, and a record's field cannot be replaced. |
| Compare their elements on each hit (chosen) | One shallow comparison, with each element checked by the ordinary rule. It misses only a change that is undone within one run, and keeps such results from callers, as before. |

## What an expiry permits

An expiry covers unlisted calls and libraries' objects, as it did for clocks and flag clients. It does not cover the application's
collections and atomics, or `Thread`. An interceptor often sets `max-age` on every response. If that covered everything, a map of
tenants by thread would leak between tenants, and a map whose changes used to invalidate results would silently stop doing so.

## Copies of return values

A Java caller can compare a result with a constant or an argument by `==`. `ConstantTable` restored some constants in the copy, and
still failed for a `BigDecimal` and for a returned argument. Java callers now get hits only for primitives and enum constants. Advice
still gets a copy, because an envelope in a `ResponseBodyAdvice` is common, but only if the run allocated each of the application's
objects in it. The engine records the allocation of plain records only for such runs.

## Exceptions inside libraries

Hibernate throws and catches an exception when it binds a collection, so no `IN` query ever hit. Counting only the exceptions that
reach the application's `catch` was rejected: circuit breakers, `exceptionally` and `onErrorResume` call a fallback without one.
Instead, an exception is ignored if a library creates it whose only transient input is JDBC, since JDBC failures are recorded at the
connection. Timeouts, interrupts and refused tasks still count everywhere.

## Hook targets

The agent ignored a target that matched no method. The first strict check rejected 19 targets, whose shared method lists named
methods that a class did not declare. So the lists had never been exact, and a rename would have gone unnoticed. A missing class or
method now disables caching and names the hook. The start-up crash with Boot's cache starter was a loaded class that cannot link, which
fails a whole batch of retransformations; such classes are now retransformed one at a time.

## A mistake

The first run of the switch had no hits at all. The engine remembered its verdicts in a Caffeine cache, and the starter's own hook took
that lookup for the application's. Both now use the cache's map view, which has no hook.

## Shared objects that no field leads to

A model tester that used no declarations found wrong hits where a run obtained a shared object without reading a field: `@bean` in SpEL, a
`@Bean` or `@Lookup` method, a repository's fragment, and a method reference as a thread-local's initializer. Each such object now
passes the same check as a field's value. A `JdbcTemplate` on an in-process H2 database did no I/O and so had no dependency; templates
are no longer accepted by class, but only if they lead to a data source bean.
