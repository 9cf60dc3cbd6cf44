# Failing closed when a sync record is missing

## Problem

A [sync record](bugs/two-old-disks.md) was best effort. It lay beside the cluster file, under the path as it was spelled. A read-only directory gave one warning,
and a missing record counted as consent. So the protection was off in containers and under the documented systemd unit, and two old disks served without an acknowledged write
(`servesNoStateThatLacksAnAcknowledgedWrite`, which was an expected failure).

## Rule

Data that has had a record counts as lost without it. A replica that cannot write its record does not run. `pulse store accept-loss` is the operator's override.

## Telling "never had one" from "lost it"

| Option | Outcome |
|---|---|
| A new disk format | The previous release could not roll back |
| A line in `identity` | That release parses every further line as a start id |
| An empty file in the data directory, written after the record is durable | Chosen. The previous release ignores it |

A copy from before the upgrade has no such file, so with a missing record it is still trusted. It equals data that must upgrade without an operator.

The record is created when the replica announces its start id, which is after the majority check. Creating it when the process opens its directory was the first sketch, and is wrong:
the refused start would leave a record that matches the old copy, and restoring that copy once more would serve it.

## The default directory

These were compared on paper.

| Option | Why not |
|---|---|
| Beside the cluster file | Often read-only. The previous release rejects an unknown field, so a shared file cannot name another directory during a rolling upgrade |
| Beside the file's real path | A ConfigMap or a `current` link changes it at each deploy |
| Beside the data directory | On the same volume, and so in the same snapshot. `/var/lib` is not writable either |
| The user's state directory, by data path | Returning to a superseded directory would find that directory's own, matching record |
| The user's state directory, by cluster name and id | Two clusters with the default name on one host overwrite each other's records |
| The user's state directory, by cluster name, `raft` address and id | Built first. A deleted deployment's records refused the older data of a later one on the same ports |
| The same, plus a hash of the real path of the cluster file's directory | Chosen. A link to a new directory at each deploy allows only rolling restarts, unless the directory is configured. `XDG_STATE_HOME` moves it without a field in the file. A change of all addresses at once needs the operator |

Following the record's last path from the data directory was rejected: a copy of the data in a second cluster would take over the original's record.

## Power loss

A sync per batch would double the syncs of the commit path. Instead each start creates the record by rename and syncs it. The later writes of 28 bytes stay within one sector, but
writeback may read the page while it changes. So a second file keeps the position of the start, and stands in for a record with a wrong checksum. Two slots in one file were rejected,
because the previous release ignores a record of another length. This is argued, and tested by damaging the file; no power was cut.

## One decision

The verdict was spread over `RaftReplica`, `RecoveryGate` and `Registration`, at two different times. `DiskEvidence.decideVerdict` is now a pure function of the local status, the comparison
with the sync record, and the peers' statuses. No source of evidence could be deleted, because each has a case that no other sees:

| Source | Only it exposes |
|---|---|
| Start ids | A replaced process or directory on another host, whose own record matches |
| Start history | A copy that has run elsewhere, and so is later than the record |
| Peer indexes | Two hosts that were rolled back together with their records |
| Log tails | A foreign directory of disk formats 1 to 3 |
| The state directory's locations | Three empty directories, before any process starts |

The function takes any number of peers, and the shard needs a majority of trusted disks. A start still waits for every peer, for the [reason](replica-recovery.md#why-that-outage-stays) that holds with three replicas.

## What remains

If every disk that had a write is rolled back with its record, all readable bytes equal a state in which the shard had to serve. One current record is not enough to refuse: it marks only its own
disk as lost, which a shard must survive. One current disk with the write, or two current records, are enough (`currentDiskOrTwoCurrentRecordsExposeARollback`).
