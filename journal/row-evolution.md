# Values that two versions share

The merge described here remains. The detectors that later grew around it were replaced by [row stamps](row-stamps.md) and
[a check of each type](encoded-state.md).

## Problem

Four faults of the default codec were reproduced on `1cdd00b`, each with a wrong answer or a lost write:

- A record whose constructor copies a list into an `ArrayList` was shared between hits, because immutability was derived from
  declared types. One handler's unsaved change appeared in later reads.
- Jackson's defaults turned `{"Size":130}` into size 0, `1` into `TUESDAY` and epoch milliseconds into the year 55840.
- After a component was added to a row type, the old version erased it, and `compareAndSet` failed on every old row.
- `Map<Currency, ?>` was not sorted, and a sealed interface without type ids was stored but never decoded.

## Sharing

The decoded object is examined, once, when the first hit would attach it. Refusing to share any record with an explicit constructor
was the alternative; reflection cannot tell one reliably, and it would exclude `List.copyOf`, the usual idiom.

## Two readers

Input from clients is read strictly, and bytes from other processes and from the store leniently. One strict reader would have made
rows of `1cdd00b` unreadable after any change of their type. Jackson has no setting that refuses a number for a time. Its
`defaultLeniency(false)` comes close, but also switches `@JsonFormat(pattern = "yyyy-MM-dd")` to a resolver that requires an era.

## Preserving fields

| Option | Why not |
|---|---|
| Refuse every write to a row with unknown fields | Half of the writes fail during each deployment, and all after a rollback. |
| Merge in update functions only | `get` and then `put` loses the field just the same. |
| The client reads, merges and compares | Every `put` takes two round trips, and a blind write can starve on a hot key. |
| The store merges without a schema | It cannot tell a removed map entry from a field that the writer does not know. |
| **The write carries the writer's field names, and the store merges** | Chosen. One copy per message; tables of scalars and custom codecs send none. |

List elements have no identity. Matching by index attaches a field to the wrong element when one is replaced, which is a wrong
answer, so elements are matched by their declared fields and the ambiguous case is refused.

## Comparing

The store cannot compare values: the default of a missing field is whatever the client's constructor makes of it. Reading before
each conditional write would block `commitAsync` and add a holder to invalidate. So the bytes are tried first, and only after a
failure does the client read the rows and retry with their bytes. That also covers rows whose maps `1cdd00b` left unsorted, and
custom codecs. A loop that fails for a real conflict would read the row next anyway.

## Cost

The leader reads the stored row once more for each write of a record. An update function that returns its row unchanged, timed alone
on a shared machine whose runs differ by up to 2 times, so the figures are rough:

| Row | `1cdd00b` | Search in a tree (one run) | Search while parsing (three runs) |
|---|--:|--:|--:|
| 10 list elements | 5 to 11 µs | 26 µs | 12 to 15 µs |
| 10,000 list elements | 4.1 to 8.6 ms | 7.6 ms | 7.6 to 10.6 ms |

The streaming search is kept because it allocates no tree; the large case is within the noise. Sorting maps and sets by the new rules
and reading queries strictly showed no difference above the noise.

## Jackson versions

Spring Boot replaces Jackson 3.3.0 by 3.1.8. Lowering our own version looked like the simple answer, until the codec's tests ran on
it: 3.1.8 refuses a row that lacks a primitive field, and misreads `Locale` keys with a script as 3.3.0 stored them. The codec now
uses only methods of both, and sets the first behavior explicitly. The second remains for a Spring service that reads such a row.
