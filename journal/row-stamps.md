# Row stamps

## Problem

In a rolling deploy, an old version could erase a new version's field. The [merge](row-evolution.md) needs the writer's field names, which
a custom codec, a map or a helper method hides. Six classes probed such codecs, a put that removed a field took two more round trips, and
six ways to lose a field were still open at `2d9a8184`.

Now each row keeps the declared version and a fingerprint of its last writer's type. The store refuses a lower version, and the same version with
another fingerprint. Android's Room uses the same rule for a database.

## Result

One application, compiled against `2d9a8184` and so with no version declared, ran on a gateway and three replicas per shard, each a process. It
wrote 20 rows with a new type, and put each with the old type. It did so directly, and again after a reshard, a backup, a restore into a new
cluster, another reshard and a restart of both leaders.

| Change of the type | `2d9a8184` | Now |
|---|---|---|
| Binary codec; Base64 codec; helper method; map to record; nested map to record; alias or moved element under a custom codec | 280 of 280 puts lost a field | 280 refused, none lost |
| `int` to `double` in a plain record | 40 of 40 overwrote 1.5 | 40 refused |
| A component added to a plain record | 40 merged | 40 merged |

The same application kept writing with old replicas and a new instance, with the reverse, and after a rollback of all processes.

## Where the stamp is kept

| Option | Why not |
|---|---|
| A suffix of the value, as in the prototype | 20 bytes per row. Every reader, the sidecar included, must strip it, and a value of `Codec.bytes()` can imitate it. It needs no change of the store. |
| One record per table | Needs its own code for reshards and restores, where partition part counts caused several bugs. It would refuse all of an old instance's writes at once. |
| **A component of `KeyValue`** | Chosen. The log, snapshots, reshards and backups already share that encoding. Only `RangeCopier` rebuilt a row from its value, and only `Restore` compared values. |

A plain row at version 1 had to cost nothing. The obvious encoding, "no stamp means plain version 1", is wrong: a map type must be allowed to
replace its own rows from before the upgrade, but not a row that a plain record wrote since, and the two would look alike. So there are two
free states, told apart by a bit of the length field, which a 4 MiB limit leaves unused. A reader of `2d9a8184` refuses such a length.

On the heap only one state can be a bare array. It is the plain one; every other row has a wrapper of 16 to 24 bytes, with a shared stamp.
The limit on rows does not count the wrapper, because a nearly full shard would otherwise refuse writes after the upgrade.

## Which types share a version

Plain types without maps all have fingerprint 0, so adding a component needs no step. The prototype left one loss there: a field whose
own type changes. One rule closes it: a writer must be able to hold each stored value of a field that it declares (`RowShape`). That covers `int`
to `long` or `double`, `double` to `BigDecimal`, `Instant` to `OffsetDateTime`, a number to a string, `int` to a null `Integer`, and a scalar to a record. Hashing the field types
into the stamp was the alternative, but every added component would change the hash.

The merge still runs for every JSON type, and across versions. Replacing the whole row at a higher version would be simpler, but a rollback, which
needs a higher version, would then erase what the newer type wrote. It also protects rows without a stamp, and subtypes with a class name as id.

A delete is checked by version only. Without that check, "delete and put" by an old instance would erase a new row. With a check of the fingerprint
too, a row of an abandoned type could never be removed. An absent row with an initial value counts as having the version of the store's table.

## Fingerprints

They hash field names and types, enum constants and JSON names, sorted. A class of the application appears as the names of its fields, so renames do not
matter and recursion ends. Describing nested classes in full needs back references and takes exponential time in a dense graph of entities.
A test fixes three values.

`Table.of(name, codec)` has no class. The type is the codec class's type argument or, for a generic codec, the value's class, raised to its sealed root so that
subtypes replace each other. An empty list shows nothing, so a generic codec of containers is refused until the table names a class.

## Before finalization

Hiding the stamp in the schema's JSON, which old replicas ignore, would have needed no negotiation. But an old replica would accept version 2 and keep no stamp, and
an update has no such place. So the client encodes the new form, and converts it for each attempt while its cluster version is 1. A client that has had no answer yet
cannot tell an unfinalized store from an unknown one. In place of a write that needs stamps it sends one with no operation, which every release refuses without effect, and the
answer shows the version.

Two protections were absent until finalization, because their detectors were gone: those of a custom codec's JSON fields, and of an argument that lacks a field. They were [restored later](bugs/unstamped-row-loses-field.md).

## Cost

The leader parses a stored plain row once more, in µs:

| Row | Merge alone | With the check of field types | Its first version |
|---|--:|--:|--:|
| 10 lines, 471 bytes | 1.4 | 4.1 | 5.9 |
| 1,100 lines, 51 KB | 125 | 287 | 420 |
| 450 instants, doubles and UUIDs, 48 KB | 64 | 733 | 2,720 |

The first version passed every scalar other than a string or an integer through Jackson twice; its first two rows differ only by noise. The writer saves
[more than that](encoded-state.md) in encoding ordinary rows. Parallel puts on four cores, median of 11 requests in ms, three alternating runs:

| Puts | `2d9a8184` | Now |
|---|--:|--:|
| 3,000 of 10 lines | 149, 155, 178 | 121, 144, 155 |
| 100 of 1,100 lines | 208, 191, 167 | 177, 127, 143 |

## What remains

A change that no Java type shows still needs a version from the user: another format or unit, `Codec.bytes()`, a sidecar's JSON, or an undeclared subtype. [Builds](row-builds.md) later covered the JSON among these.

The check first accepted any writer that preserved a number's value. A model tester showed that a `double` writer then turns `5` into `5.0`, which the
`int` version cannot decode, and drops a `BigDecimal`'s scale. A writer must now reproduce the stored text, so the numeric comparison is deleted.
