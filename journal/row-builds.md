# Builds of untyped rows

## Problem

A sidecar's row, a byte row, a `JsonNode` and an `Object` have no type that lists their members. An old build that rebuilds such a row from the fields
that it knows [erases the others](bugs/untyped-row-loses-member.md). The store receives `{"a":1}` in place of `{"a":1,"b":2}`, exactly as when one build removes
a map entry. No rule that sees only the two values can tell these apart.

## Options

| Option | Why not |
|---|---|
| Require an explicit version | It still trusts the user to raise it. |
| Refuse or merge every omitted member | No cart could lose an item. |
| Treat an object with mixed value types as a record | `{"name":"a","note":"b"}` looks like a map, and an omitted optional field is an ordinary write. |
| Refuse a removal by any other build | After each deploy, the new build could not remove an entry from any old row. |
| Order builds by the start of their process | An old instance that restarts during the deploy would count as the newest. |
| **Order builds by their first start, which the store keeps** | Chosen. |

None of the rejected options was built.

## Design

A build is a sidecar application's declared version, or a hash of a Java service's class files and endpoint names. Its first start is a row of `pulse.builds`.
A row's stamp holds that time and a hash of the service, so the store compares two stamps and needs no lookup. A write of an earlier build keeps the later stamp;
otherwise its second write could erase the member.

Two builds that start together, as in a new cluster, have a random order. So a build is later only if it started after the other's first write, or at least 10 s after it.
Otherwise neither may remove the other's members.

Services are deployed independently, so their builds have no order. Backups omit `pulse.builds`, and therefore the builds in stamps, which also keeps their format.

A model tester broke three parts of the first version:

- A build registered at its first such write, so one that had written none counted as new after a rollback. It now registers when it starts.
- A build that could not register wrote as the earliest one, and lost its members. Its puts of such rows are now refused until it has registered.
- The comparison was the custom codecs' filter for possible removals, which refused any change of a list with unequal elements. It now counts only members that no removed object explains.

## Cost

- 4 more bytes per such row on disk, and 16 for [each service](bugs/other-service-resets-build.md) that has written it, from cluster version 3. Rows share their stamp on the heap.
- One read per start of an instance or declaration of a sidecar, and one small row per build, which is never deleted.
- The leader parses both values only for a writer that is not the same build or a later one.
- An old instance gets 503 when it removes a member, even an ordinary map entry, from a row that the new build has written. After a rollback that lasts
  until the table's version is raised or a new build is deployed. We prefer that to a silent loss.

## What remains

Binary content; writers of different services; a member that a [later update function](bugs/update-function-drops-member.md) adds for an earlier caller; old and new workers behind one sidecar;
a change that only a setting or a flag selects; and a move of such a row to another key.
[Limits of the row checks](row-check-limits.md) says which of these no check can see.

Two versions of a sidecar's application that started together often got the same millisecond, which identifies a build, so the old one erased a member in 4 of 8 runs of the original script. A build now claims its time in a row of its own (`RowBuildTest.buildsThatStartInOneMillisecondDiffer`). A repeated declaration keeps the time of the first. Two builds that first run more than 10 s apart are still ordered by that time, even if the later one is the older code.
