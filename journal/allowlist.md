# The content of the allowlist

## Problem

Cached code may use only a closed set of members and shared values. A set that is too narrow costs hits: a first version, one regular
expression of 17 lines, refused `isDebugEnabled()` guards and `PropertyComparator.sort`. A set that is too wide gives wrong answers: that
version permitted `Locale.*`, `Collections.*` and `UUID.*` with a few exceptions, and all of `org.springframework.jdbc.core`.

## Form of the entries

| Option | Verdict |
|---|---|
| A regular expression | Rejected. Nothing can check that a branch matches a real member, and a reason has no place in it. |
| Each class, except named methods | Only for values and their builders. It admits whatever a later version adds to a utility class, and JDK 24 put `mapConcurrent`, which starts threads, beside the pure gatherers. |
| Prove purity from bytecode at run time | Rejected. The scan below reported 228 paths from the first list, nearly all through caches and class loading, so a proof needs a list of exceptions as long as the allowlist. |
| **Names, in one file for each library** | Chosen. The names of large utility classes were generated once, and then reviewed. |

The files permit about 14,300 members for Java handlers and 18,250 for Spring, counting overloads.

**An override of a permitted method is permitted.** Refusing `Properties.get` while permitting `Map.get` would gain nothing, since a cast
makes the same call. Safety comes from the receiver instead: it was created by a permitted call, or passed `SharedValues`. That one rule
covers Caffeine's `asMap()`, memoizing suppliers, live iterators and unmodifiable views, with no entry for any of them. It also makes
`Instant.now(clock)` and `Random.nextInt` safe, because no system clock and no unseeded generator can be obtained.

**Comparators.** `static final Comparator<Bike> NEWEST_FIRST = Comparator.comparing(...)` is ordinary code, and its key extractor may
capture a mutable map. The JDK encapsulates the lambda's fields, and the test kit runs without `--add-opens`. These lambdas are
serializable, so `ObjectOutputStream.replaceObject` lists their parts. The first version expanded only the outermost lambda, and refused
`thenComparing(...).reversed()`.

## The audit

`BaseEntriesTest` checks that each pattern matches a real member and that each permitted constant is immutable. It also follows the calls
of all permitted members to clocks, random numbers, I/O, threads and static settings. It does not follow overrides, so it is no proof.
The integrations' entries get only the first two checks, since JDBC and HTTP clients do I/O by design.

Counting every assignable static field as an input buried the findings under lookup tables and caches. Counting only the fields that are
public or have a public setter, and stopping at class loading and loggers, left 66 paths. `reviewed-members.txt` gives the reason for each
that was accepted.

| Finding | Found by | Consequence |
|---|---|---|
| `Currency.getInstance(Locale)` reads the clock, because the JDK knows the dates of currency changes | The scan | Omitted, with `NumberFormat.getCurrencyInstance`. The pattern character `¤` remains, and is documented. |
| `new BigInteger(bits, certainty, random)` draws from `ThreadLocalRandom` | The scan | Omitted |
| `HttpHeaders.EMPTY` has the class of a read-only view | The check of constants | Omitted |
| `SimpleDateFormat` resolves two-digit years by the clock | Reading | Formatting is permitted, parsing is not |
| `ImmutableCollections$*` also matches the lazy collections of `StableValue` | Reading | The six classes are named |
| A `Lock`'s `toString()` tells its owner | Reading | Locks are omitted. They guard mutable state, which is refused in any case. |
| `StreamSupport.stream(..., true)` is parallel | Reading | Only in Spring, which tracks tasks |
| `DataSource.getConnection` gives a Java handler an untracked connection | Reading | Only in Spring, which wraps the data source |
| `Timer.Sample.stop` returns the duration | Reading | Omitted |

Identity hash codes stay permitted. Lombok, Kotlin and string concatenation all call `Object.hashCode` and `toString`, and refusing the
inherited versions would need a check of every element of every collection that is printed. Such a value is unspecified, and no write
makes it stale.

## Level guards

| Option | Verdict |
|---|---|
| Permit `isDebugEnabled()` | Wrong if the level selects a part of the result, and levels change at run time |
| Refuse it | Each guard costs a declaration, which then also covers the unsafe uses |
| Return a constant in cached runs | Changes the program's behavior |
| **Exempt a guard whose block only evaluates arguments and logs** | Chosen. The level then decides no more than it does inside `log.debug("{}", object)`. |

## Public applications

A static scan followed the calls from each GET method through the application's own classes. It does not see constructors and getters that
frameworks call, or shared values.

| Application | GET methods | With no unlisted member | Unlisted |
|---|--:|--:|---|
| spring-petclinic-microservices `0c39b29a` | 9 | 8 | The reactive gateway's circuit breaker and `WebClient.Builder` |
| PiggyMetrics `6bb2cf9` | 6 | 6 | None. Its MongoDB repositories would be refused as shared values. |
| mall `dcaa93b3`, the five modules that built | 71 | 43 | PageHelper in 23 methods and Hutool's `StrUtil.isEmpty` in 16, which two declarations cover; Redis, JWTs, an object store and the clock in at most two each |

No GET method lacked a deterministic member of the JDK or of Spring. Their other code, and a part of TeaStore, added `AntPathMatcher`,
`CharArrayWriter`, `System.getenv`, `setContentType` and `ToStringCreator`.

Ranking the unlisted members by their use in 233 library jars found a systematic gap: `Date.compareTo(Date)` and `EnumMap.put` override
a permitted method only through a bridge, so the rule for overrides misses them. They are listed by name. The rest of the ranking was
clocks, I/O and low-level codecs, apart from `Properties`, `Spliterator` and a few members of Kotlin.

The three JPA services of spring-petclinic-microservices were then run in one process on PostgreSQL, with `@PulseCacheable` on their seven GET
methods. Five hit in 99 of 100 requests with no declaration. The other two load a `Visit`, whose constructor calls `new Date()`, and hit as
often after that one constructor was declared. `OrdinaryApplicationTest` keeps an application of this kind.

## The Spring example

`examples/spring-postgres/run.sh --hit-rate`, one run each, with 2,000 requests for each read and no declaration:

| Read | Before the allowlist | First set | With authentication tokens |
|---|--:|--:|--:|
| Entity by key | 100.0% | 99.8% | 99.9% |
| Page of entities | 100.0% | 99.9% | 99.9% |
| Join and a Feign call | 99.8% | **0%** | 100.0% |
| Calls to both services | 100.0% | **0%** | 99.9% |

The first set was chosen by what controllers call. But a result is cached at callers only if the callee's filters pass the checks too, and
the example's filter creates a `PreAuthenticatedAuthenticationToken`.
