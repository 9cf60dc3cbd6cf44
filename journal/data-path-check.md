# An independent check of rows, sidecar versions and PostgreSQL roles

The check looked for a wrong answer or lost data in programs whose declarations are true. Its scripts were temporary; each repaired finding has a test.

## Rows

A generator wrote 1,200 pairs of record types, in which one type adds or retypes components of the other. They had 47 kinds of leaves, containers,
generic and recursive records, odd names, compact constructors, overridden accessors and ignored helpers. The codec accepted 1,125 pairs and about
125,000 values. Each value had to read back by an independent comparison. The other type then rewrote it, by a put and by an update function, which had to
be refused or to preserve it. These calls went to the store's evaluation classes, without a cluster. With the merge disabled, 20 pairs gave 893 losses.

| Property | Result |
|---|---|
| 95,194 rewrites between types that differ by added components | No loss |
| Fingerprints after renaming classes and reordering fields | No change |
| Round trips | [A set of empty arrays](bugs/similar-row-types.md), repaired. A null `Optional<Optional<T>>` reads back as an `Optional` of an empty one, which is unchanged. |
| Rewrites between types with a retyped component and one version | [Strings that an enum changed](bugs/similar-row-types.md), repaired. A `double` writer keeps a number's value but not its text: `5` becomes `5.0`, which the `int` version cannot decode, and a `BigDecimal` loses its scale. The manual requires a higher version for such a change. |

Of 22 ordinary types that were written for the check, four that the previous release accepted are refused: two with a `transient` field and two with an ignored one. Each message
names the field and `@Derived`.

## Sidecar versions

Two Node.js services behind sidecars, one calling the other, deployed three versions in random order, with old and new workers on one port. Each response
carried its version and the time of its computation. A read was wrong if either level was computed before a declaration that had been acknowledged
when the read began, if an undeclared version was served from a cache, or if a row was older than an acknowledged write. Skipping the declarations made 229 of
277 reads wrong.

Two runs had 160 declarations, 301 writes, 64,197 reads with 53,326 hits, and 25 faults: kills and pauses of either sidecar and of all replicas, pauses of the
workers, and a drain. No read was wrong. `run_postgres.py sidecar --load-factor 0.4` passed with all faults (236,049 requests), and the sidecar and
Spring examples' checks and the sidecar benchmark ran.

## PostgreSQL

[A renamed role](bugs/role-name-selects-overload.md) gave six wrong answers, repaired. The Spring promise check showed
[a spurious miss and a slower cold start](bugs/first-spring-run-misses.md).

## Not covered

Several instances of one sidecar service during deploys, TLS, and a restore. Custom codecs and polymorphic types were not generated. Pinned settings, reloads, the
store's lease and the migration from schema 5 were only read, apart from what the promise check and the module's tests do.
