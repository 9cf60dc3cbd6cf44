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
4. So with a zone down, only evidence on the replica's own host can help.

**What the sync record proves.** It is written after each sync and before the acknowledgement, so data that ends before its position is old. The converse holds only if the record did not go back
too, and [nothing on a disk can show that](bugs/second-restart-stops-shard.md).

**The proof.** The same position is therefore also written to a file in `/dev/shm`. It outlives the process, and no backup or disk snapshot holds it. Data that reaches it has everything that this process acknowledged.
The file is named after the start id, and the peers know which start is the latest. It is created only once the process has caught up, or had a proof itself. The first draft wrote the evidence at each start, so an old disk
that announced itself and crashed before it caught up would have been proven at its next start.

Only a snapshot of the machine's memory defeats it. A reboot loses it, and then the shard waits for three peers or for `pulse store trust-disk`. That outage is deliberate: after a reboot,
an intact machine and a restored one are the same bytes.

## The first version was unsafe

Commit `7ca86a4c` accepted the sync record itself if the file still had its creation time, and either the host had not rebooted or the record was on another file system than the data. That survived
a reboot. A review found ordinary restores that pass it, and in which the previous release had lost nothing:

| Restore | Why it passed |
|---|---|
| `cp -a` or `rsync --inplace` over the existing files | The creation time stays |
| A snapshot of a volume that holds both and is not the root volume (LVM, ZFS, a Kubernetes volume) | It needs no reboot |
| A snapshot of both volumes of a machine | It looks like a reboot |

The record's change time would expose the first, and nothing exposes the third. So the rule was replaced and not repaired.

## An acknowledgement that outlives its sender

With every peer, registration discarded the previous process's acknowledgements everywhere. With a quorum, it does not. Let E lead and be cut off from B. B has acknowledged entry x, loses its disk, and recovers
from A, C and D, none of which has x. E then reaches A, and commits x on {E, old B, A}. B, C and D can elect a leader without it. Votes have the same flaw.

So a replica that stores a new start id sends its status to all peers before anything else. TCP delivers that before its next acknowledgement or vote. The receiver stores the id,
resets that member's match index, and abandons an election that it is counting. The status message already carried all start ids, so the format is unchanged.

## Options

The last two were built.

| Option | Verdict |
|---|---|
| Trust any disk, as plain Raft does | Breaks the rule that an old disk never votes |
| Trust any record that matches | By default, record and data share the root volume. One restored virtual machine would vote |
| A replica promises its running peers to ignore the absent ones | Safe without any record. But the promise precedes the crash only if the zone fails first, and a zone that returns just after another has failed finds no majority |
| The record's creation time, and the boot id or a separate file system | Unsafe, as above |
| The position in memory | Chosen. It costs one more `pwrite` per sync, and leaves a file of one page per data directory until the next reboot |

## Details

- A quorum is used only after 0.5 s, and after 10 s if no peer has caught up. The waits date from the first version, in which two restored copies could outrun the third replica. They remain
  as slack, and so that a joint start compares all logs.
- A start keeps all of its earlier start ids until a start has heard from every peer, because an absent one knows an earlier id.
- The recovery epoch, which makes the next leader drop every cached row and wait a lease, used to rise whenever two replicas recovered at once. With five, that is every return of a zone.
  It now rises only if no majority is running.

## Evidence

`MajorityRestartTest` has four ways of getting an old or empty disk, each with a write that no running peer has seen. `RandomFaultTest` also runs with five replicas and two-replica partitions.
The rules were model-checked later, which found [a gap in the proof](bugs/proof-omitted-the-members.md). A reboot is simulated by deleting the proof. `VotingTest` has the vote that outlives its sender.
