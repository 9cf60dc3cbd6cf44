# Restarting a replica while others are down

## Problem

A start needed the status of every peer ([why](replica-recovery.md#why-that-outage-stays)). In a stress test, one replica was lost and a second restarted with an intact disk: 65% of
reads and 49% of writes failed for 83 s, until the first was replaced. A zone outage puts every shard in that state. Five replicas alone do not help: with two down, the restarted one
needs to be counted itself.

## The argument

Raft is safe if any two majorities share a member that remembers. Call a replica a *witness* if it is known to remember every committed entry that it acknowledged.

1. A majority of witnesses shares a member with every earlier majority. Their highest term and most advanced log therefore bound everything that a starting replica may have helped to decide.
2. A replica that has caught up is a witness, by induction.
3. A starting replica whose disk may be old is none. It needs 3 of its 4 peers, or both of 2. No protocol does with fewer: the two that it hears cannot tell whether it
   committed a write with the other two while they were cut off.
4. So with a zone down, only evidence on the replica's own host can help. That is the sync record.

**What the sync record proves.** It is written after each sync and before the acknowledgement, so data that reaches its position has everything that was acknowledged, *unless the record went back
too*. [An earlier entry](bugs/second-restart-stops-shard.md) concluded that a record can therefore never show that a disk is current. That is true of its bytes. But each way of restoring it leaves another trace:

| How both come back | Trace |
|---|---|
| Files from a backup or a copy | The record has a later creation time, which no copying tool can set |
| A snapshot of the volume that holds both | The host has rebooted, so its boot id differs |
| Snapshots of two volumes | None. The documents already said to keep the record out of snapshots |
| A snapshot with the machine's memory, or `cp` onto the existing file | None |

The data directory keeps the creation time and the boot id, and only from the moment at which its process has caught up. The first draft wrote them at each start. An old disk that announced itself and
crashed before it caught up would then have been proven at its next start.

The last two rows lose a write only if the peers that answer never had it, and had not seen the disk at a later index. Their pongs record that index ten times a second, so the copy
must date from a time when they were down or cut off, or the shard was idle. Then all other holders of the write must be down. That is a fault of every replica of the shard, plus a restore against the documents.
It is a new exception for three replicas too, and the price of this change.

After a power loss, a record on another volume may be up to one writeback (30 s) behind. A copy of the data from those seconds would pass. A sync per batch would close that, and double the syncs.

## An acknowledgement that outlives its sender

With every peer, registration discarded the previous process's acknowledgements everywhere. With a quorum, it does not. Let E lead and be cut off from B. B has acknowledged entry x, loses its disk, and recovers
from A, C and D, none of which has x. E then reaches A, and commits x on {E, old B, A}. B, C and D can elect a leader without it. Votes have the same flaw.

So a replica that stores a new start id sends its status to all peers before anything else. TCP delivers that before its next acknowledgement or vote. The receiver stores the id,
resets that member's match index, and abandons an election that it is counting. The status message already carried all start ids, so the format is unchanged.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Trust any disk, as plain Raft does | Breaks the rule that an old disk never votes |
| Trust any record that matches | By default, record and data share the root volume. One restored virtual machine would vote |
| A replica promises its running peers to ignore the absent ones | Safe without any record. But the promise precedes the crash only if the zone fails first, and a zone that returns just after another has failed finds no majority |
| Compare the record's change time | Kubernetes changes it whenever it applies `fsGroup` |
| Creation time, and boot id or a separate file system | Chosen |

A reboot with record and data on one file system thus still waits for three peers. That outage is deliberate, and a second volume avoids it.

## Details

- A quorum is used only after 0.5 s, and after 10 s if no peer has caught up. Without the longer wait, two copies that were restored with their records could outrun the third replica, which
  has the write and used to expose them.
- A start keeps all of its earlier start ids until a start has heard from every peer, because an absent one knows an earlier id.
- The recovery epoch, which makes the next leader drop every cached row and wait a lease, used to rise whenever two replicas recovered at once. With five, that is every return of a zone.
  It now rises only if no majority is running.

## Evidence

`MajorityRestartTest` has the five ways of getting an old or empty disk, each with a write that no running peer has seen. `RandomFaultTest` also runs with five replicas and two-replica partitions.
The protocol is argued and tested, not model-checked. A reboot is simulated by changing the stored boot id.
