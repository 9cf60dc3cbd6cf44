# Probing the closed set for wrong answers

**Problem.** The [checks](checked-runs.md) promise that a run inside the allowlist has no untracked input. Their authors' tests show what
they thought of. A model tester who wrote none of the code looked for a hit that differs from an uncached run, with true declarations or none.

**Method.** Each probe is one small handler or controller method that ignores its key. The tester cached it, changed the suspected input, and
compared the cached key's answer with that of a new key. Spring probes were also repeated as another user and tenant. A probe with a false
declaration served as the control, and gave a stale hit in each run that had it. Most probes were aimed by reading the engine.

| Probes | Count | Wrong at first |
|---|--:|--:|
| Java handlers in the test kit | 30 | 13 |
| Java handlers, variants after the first repairs, and safe code with its declaration | 22 | 1 |
| Kotlin handlers | 12 | 0 |
| Spring: expressions, lookups, scopes, threads, the request and expiries | 61 | 21 |
| Spring: ordinary JPA, JDBC and utility code | 48 | 3 |

No probe gave one user's or tenant's result to another. The wrong answers had four causes:

| Cause | Examples |
|---|---|
| A library ran or read something by reflection | A getter of another organization's model; an enum's public field; a mix-in |
| A run obtained a shared object without reading a field | A bean in SpEL, which kept a `@PreAuthorize` decision; a `@Bean` or `@Lookup` method; a thread-local's initializer |
| A declaration covered more than its user meant | `Shop.register` covered every handler's lambda; a constant list covered a record with a `Clock` in it |
| An entry accepted every subtype of a tracked interface | A `DataSource` that is no bean; a `PropertyResolver` that is no `Environment` |

The third was the most dangerous, because the miss's own message suggested those declarations. All four were repaired by accepting less.

**Lost hits.** Of the 48 ordinary Spring probes, which include unsafe ones on purpose, 30 hit. The safe ones that miss read a constant `HashMap`,
an `Arrays.asList`, an injected `List` or an `ObjectProvider`, log a duration, or create a `Currency`. A request-scoped bean that is first used
inside the method never hits, and no declaration helps. Two omissions were repaired: the getters of `Currency`, and `Connection.setSchema`,
without which a pool with a schema per tenant had no hits. With it, 903 of 2,734 reads hit during 42 migrations, and none was wrong.

**Not closed by narrowing a list.** A shared client's own text, such as a thread pool's statistics, is reached through `Object.toString`, so only
refusing every shared executor would close it. The currency sign is a character of a pattern, so every `DecimalFormat` and `MessageFormat` would
have to go. [Cacheable code](../docs/guides/cacheable-code.md) lists both.

**Not covered.** Races inside a run, new probes of `cacheAtCallers`, MyBatis, WebClient, Lombok, Jackson 2 and Kotlin under Spring.
