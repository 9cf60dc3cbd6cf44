# Rows that their table's count does not route

## Problem

Earlier releases left rows on the wrong shard. A restore chose among a row's copies (`CopySelector`), and kept a sole copy in place if five conditions held. Otherwise it
[revived deleted rows](bugs/restore-keeps-old-copy.md), and scans listed them. A wrong initial shard count in a manifest [hid rows](bugs/damaged-manifest-drops-rows.md) if two counts were possible.

## Rule

A row exists only on the shard to which its table's count routes it. Scans omit any other, and a restore exports it, since only the operator knows whether it was deleted.
A count that hides rows must be the only possible one, or be confirmed.

| Option | Outcome |
|---|---|
| Restore a sole unrouted copy | Revives deleted rows |
| Drop it | Loses a row that was never written again |
| Refuse every backup with hidden rows | Tried earlier; it refused intact backups with no way on |
| Export it, and ask for `--initial-shards` only if several counts are possible | Chosen |

**Wrong guess:** that only format 2 can be ambiguous. The deleted-row test failed with a format 3 backup of two shards whose second was empty. That equals a store with one initial shard,
a newly listed second one and a damaged manifest. A checksum in the manifest would be an unknown field to the previous release, so a new backup repeats the count in a file of its own.

`PartCountEvidence` and `PartCountResolver` stay. They determine the count of a table that only an earlier release has written, without which its data would need a declaration to open.

## Cost

A cross-shard scan hashes each row also in a store that was never resharded, and a restore reads its files twice more. Moves delete unrouted rows, so the first reshard of a store with several shards
reads all rows once to export them. None of this was measured.
