# Checking each use

## Problem

Model testers found thirteen ways to get a wrong hit from the [closed set](spring-closed-set.md). They had two causes. A check ran only when a library
did work that it later reused, such as a type look-up, a connection or a constructor. Or code was exempt because of its name, its supertype or an expiry.
The tests had missed the first kind, because each looked at a library's first execution.

The options below were compared by argument unless they have numbers. Each bug has its own record in `bugs/`.

## Reflection

| Option | Assessment |
|---|---|
| Hook Gson's adapter and MyBatis's invoker | Two more detectors, and the next library is open again. |
| Refuse a result with any shared mutable part | It walks every result, and ends the hits of Jackson responses that contain a bean. |
| Permit only listed converters | It leaves MyBatis open, and costs every Gson application a declaration that would not be true. |
| **Hook `java.lang.reflect.Field`, and list the converters too** | Chosen. One rule covers every library that uses `Field`, a bean's field stays tracked, and the setters close the assignment by reflection. The list covers converters that use other means. |

The checks use `Field.get` themselves, so their own reads suspend the run. Otherwise a field in a declared method would be reported under the location of the reflection.

## Expiry

| Option | Assessment |
|---|---|
| Add gRPC stubs and `BitSet` to what an expiry does not cover | Both lists had been extended before, and were still open. |
| Let an expiry cover nothing | `Instant.now` would need a declaration, which would then hold without the expiry too. |
| **List what it covers** | Chosen. Clocks, random numbers, files and flag clients are what the guide had always named. |

## HTTP clients

Marking the run in the starter's router would miss a client that does not use the router, which is the faulty case. So the count is in the clients, and
the router only cancels it. A missing event is then a miss. One count for the whole run was not enough: a retry cancelled an earlier request that
a cache had answered. A link now accounts only for the request that its thread is executing.

## Framework configuration

| Option | Assessment |
|---|---|
| Hook every field assignment in the frameworks | They assign fields on every request, in caches and in per-request objects. Nothing tells those from settings. |
| Treat each unlisted call from the application on a framework's object as a change | Every write handler makes such calls, on responses, sessions and builders. |
| Compare the frameworks' object graphs on each hit | The [first starter](spring-inputs.md) did so for the application's fields. It cannot tell a cache from a setting either. |
| **Hook the setters of the objects that a shared field may hold, and give every result a lifetime** | Chosen. It is not complete, so the rest has expected failures. |

With a lifetime of 5 minutes, four tests of the live audit failed. The audit skips each result within ten minutes of its expiry, to allow for other instances'
clocks, so it compared no result of Spring or of a sidecar. The first repair, a margin of one minute, was wrong. A model tester showed that the audit then failed
every method that reads the clock under an expiry of a few minutes, and with one such route a sidecar's whole service. The margin had been hiding those.

The margin is ten minutes again, and the lifetime is an expiry on the monotonic clock only (`Expiry.after`), which the audit ignores. The wire format already had both
clocks. A Spring run that has used an input which its expiry permits is also never compared, so a longer expiry no longer fails the audit. Shadow mode still compares it.

## Costs

The machine had a load of 60 to 120 on 32 cores, so these runs show only that there is no large cost. Old and new alternated on four cores.

A JPA method returns 100 entities of five fields. Each cell is the process's CPU time for one request in µs, as the median of four rounds, in each of two starts.
The miss reads the clock first, so that all checks run and nothing is saved. These runs had all hooks and the lifetime.

| Request | 6b072c2a | New |
|---|---|---|
| Hit | 330, 287 | 273, 226 |
| Checked miss | 1,319, 1,495 | 1,125, 1,067 |
| Method without the annotation | 685, 670 | 585, 535 |

The last row has no new check but the hook in `Field.set`, so the apparent gain is noise. A hit runs no new check.

| JMH, ns, three runs | 6b072c2a | New |
|---|---|---|
| `CheckedRunBenchmark`, 20 lines | 2,784, 3,000, 2,867 | 3,186, 3,087, 2,794 |
| `CheckedRunBenchmark`, 500 lines | 73,567, 88,510, 68,634 | 71,224, 77,174, 71,136 |
| `HitBenchmark.callThroughContext`, 1,000 keys | 741, 924, 646 | 820, 751, 795 |

`examples/spring-postgres/run.sh --hit-rate` had 99.9 to 100% hits in each of its four reads, and the ordinary JPA application of the tests needs no new declaration.
The storefront's share of saved calls was not measured again.
