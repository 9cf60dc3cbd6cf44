# What permitted libraries can reach

## Problem

The [closed set](closed-set-result.md) checked the application's own code, and trusted each permitted library with everything that it could reach.
Three expected-failure tests and eight documented cases gave wrong answers that way, and each earlier repair had described one more path into Jackson.
The options below were compared by argument. Only the chosen ones were built, and each has a test.

## Log levels

A level decides whether a guarded block, a supplier and an argument's `toString` run.

| Option | Assessment |
|---|---|
| Drop all results when a level changes, as for `Locale.setDefault` | It needs a hook in every logging back end, and misses filters and appender thresholds. An operator who enables debug logging during an incident would empty the cache. |
| Watch for side effects while the arguments are evaluated | The result is cached while the level is off, when they are not evaluated. |
| Refuse guards and suppliers | Ordinary logging would miss, and `toString` would stay open. |
| **Permit them if their bytecode is read-only** | Chosen. Calls are resolved by their static types. A class that overrides a read-only method by one that is not may not meet a log statement in one run. |

## Jackson

| Option | Assessment |
|---|---|
| Permit only a mapper with the default configuration | Spring Boot's own mapper has modules and a mix-in. |
| Instrument Jackson's property writers and instantiators | It costs time for each value in every codec, and depends on the internals of two major versions. |
| List the extension points, and ask each for its classes | The list would be a detector again. |
| **Follow every field of the mapper's configuration** | Chosen. Whatever class it reaches must pass the existing check of types. Caches are skipped, or the verdict would depend on what write handlers had serialized. |

Spring's converters hold mappers that no field of the application leads to, so the starter checks the configuration in each context that Jackson creates.
An instance that a run created was checked only for its supertypes, so `@JsonSerialize(using = ...)` of another library passed unless a class literal named the record. Its annotations now count too.

## Reconfigured clients

Treating each unlisted call on a client as a change would have emptied the cache at every `getDataSource()`. Refusing `JdbcTemplate` would have cost
every JDBC application a declaration. So Spring's clients at first reported their setters, which dropped their results as a field's assignment does; [one declaration](#framework-configuration) has replaced those hooks. Jackson 2's mapper hands out
mutable parts, such as `configOverride(...)`, so its setters are no closed set, and it needs a declaration.

## A client's own text and JSON

[An earlier entry](closed-set-probes.md) concluded that only refusing every shared executor would close this. But a library can print a client only after
the application has passed it as an `Object`, and that conversion is visible in bytecode. A small data-flow analysis finds it. Hooks in the `toString` of known pools
were rejected, because they would miss JSON and the next library.

## Compared values

A hit compares properties and bound collections, which misses a change that is undone during one run. `modCount` does not count `set`, and a hook in `ArrayList`
would slow the whole process. Declaring them constant would have ended the comparison too. So they need one declaration for the whole application, and are still compared.
The ordinary JPA application of the tests then had two declarations in place of one.

## Plug-ins

A class of an unlisted library that directly extends a permitted framework gets a hook in each method. That one rule covers filters, converters and interceptors.
It did not cover another library's lambda, whose class cannot be instrumented: a converter that appended `System.nanoTime()` was cached.

| Option | Assessment |
|---|---|
| Hook the lambda's body in the class that contains it | A method reference has no body there, and a retransformation cannot add one. |
| Follow the fields of each framework object to its plug-ins | It does not reach the objects that only a framework holds, such as Spring MVC's converters. |
| Rewrite the lambda's class when the JDK generates it | It misses the lambdas from before the agent, and those of a class data archive. |
| **Refuse every run once such a class exists** | Chosen. One hook in the JDK's lambda factory and one scan of the loaded classes find them all. The cost is a declaration for a library whose lambda no cached method uses. |

The rule holds for the whole process, so its tests start their own JVMs (`FirstRunTest`).

## Framework configuration

The setter hooks covered twelve classes, and a converter that was added to a row mapper's conversion service still gave a stale result.

| Option | Assessment |
|---|---|
| Hook more setters | Frameworks hand out their mutable parts, such as lists of interceptors, so the setters are no closed set. |
| Require a declaration from the runs that read a framework's object from a field | The message converter that renders a result is as mutable, and no field of the application leads to it. |
| **Require one declaration from every run without an expiry** | Chosen. It is one condition, and made the setter hooks redundant; commit 710fb668 still has them. |

The costs: every Spring application needs one line before its first hit, the ordinary JPA application has three declarations, and an application that
declares this and still calls a setter at run time now gets stale results, where a hook dropped them before.

A plug-in is recognized by a framework's type. Another library's `Supplier`, dynamic proxy, or named class that extends a framework only through that library's
own type is not, and nothing detects it. The same declaration states that those callbacks read no changing state, so by default they cause no wrong answer.

## Safe code still hits

One run each, on four cores of a busy machine, before the declaration of the frameworks' configuration existed:

| Check | Result |
|---|---|
| `examples/spring-postgres/run.sh --hit-rate` | 100.0% hits in 2,000 requests for each of the four reads |
| `pullwick-peak.yaml --scale 0.00002 --min-instances 1 --duration 60` | 81.5% of calls saved at 24 requests/s, and none of 1,195 replies stale. The run ended inside the workload's warm-up and had no baseline, so it does not test the 96% of a warm cluster. |

The cost of the further hooks at start-up and in a miss was not measured.
