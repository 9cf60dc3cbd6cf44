# Spring: safe methods had no hits

- **Found by:** a model tester, and a comparison with b98583b on real processes.
- **Symptom:** No hits with a jOOQ or Jdbi query, JSON logging, or Commons Lang's date format or `ToStringBuilder`, nor at a callee behind a filter that increments a
  field. Earlier fixes had caused these. A method that read a JWT user with a nested claim had no hits in b98583b either.
- **Cause:** Those libraries' own clock reads and thread-local buffers counted as inputs. The filter's assignment was noticed only after the choice to cache at the
  caller. Encoding the claim's map filled its lazy entry set, which looked like a side effect.
- **Fix:** They count as frameworks. A field that changed before the method selects the callee's cache. A map's entries are read before its fields.
- **Test:** `LibraryStateTest.cachesSafeResultAtCaller`, `FilterInputTest.cachesAtCalleeWhoseInterceptorAssignsField`, `KeyEncoderTest.encodesNestedJwtClaimRepeatably`
- **Cost:** None measured.

## Hits that remain lost

Two services ran 61 ordinary methods with JPA, JDBC, jOOQ, a JWT resource server, `@PreAuthorize`, Feign, Micrometer, logging and lazy beans. Each got ten
reads after each of two writes, and no read was stale.

| | b98583b | Now |
|---|---|---|
| Methods with hits (16 to 18 of 20) | 59 of 61 | 60 of 61 |
| Methods with hits at a Feign caller | 51 of 51 | 41 of 51 |
| The example's `--hit-rate` | 99.8% to 100% | 99.7% to 100% |

- One method logs a duration by `currentTimeMillis`, which cannot be told from a use of the time of day.
- Nine more hit only at the callee. They read a mutable map, a list or a nested object of `@ConfigurationProperties`, or a property or an attribute at run time.
  The services above such a method have no hits either. Records with immutable collections, and `@Value`, avoid that.

The OpenTelemetry Java agent changed no outcome. Nor did `spring.main.lazy-initialization` with virtual threads, in a run before these fixes. The remaining leads
gave no wrong answer: Spring Session, a database per tenant, and Hibernate's schema per tenant by `setSchema`, which is not cached.

A second model tester found more. Commons Lang's `DateUtils`, date parser and stopwatch now count as frameworks, and `GregorianCalendar.from` is no clock read.
[Guava's views](spring-collection-views.md) hit again. [Some writes that change nothing](spring-unchanged-content-misses.md) still prevent hits.

The nine methods that hit only at the callee stay so. A caller's hit compares nothing, so every write would have to revoke it first. Writes to a `HashMap` or a
property source, and Spring's binding by reflection, have no complete set of hooks. Their hits in b98583b were stale after such a write.
