# A minority never vouches for a disk or a peer

## Problem

A model tester replaced a shard's data with one leftover volume, with one disk from a staging clone, and with two disks of an unrelated store. Another made a production replica join staging through an
outdated DNS record. The rule was "a disk is current if one peer knows it", which was made for three replicas, and any connected peer's start ids, recovery epoch and cluster version took effect at once.
No test named `DiskEvidence`.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A random id per shard | A clone has the same id, so the scripts with a clone would still fail. Existing stores would need a crash-safe agreement on it outside Raft |
| A random id per term, or a chained checksum in the log | Detects mixed logs, but only once Raft messages flow, and does not say which side must go. It changes every entry, so nothing is fixed before finalization |
| Require a majority to know the disk's last start | Refuses a healthy shard: with three replicas, a start may be stored on one peer only, which may then lose its disk |
| A test of two disks for a common history, and a majority rule over it | Chosen. It needs one more file and one more field of the status, which earlier releases ignore |

## The argument

The identity of a history is the set of start ids that its disks know. Each id is random, so only a disk that has heard of that process has it.

A start *joins* when it takes its bound. It then writes its id to the file `joined`, before it sends a Raft message. So every entry on a disk was written in or before its joined start.
Two disks *conflict* if one knows a start of the other that is later than all of that disk's own, or if neither knows the other's joined start or a later one of that disk.

1. **Two current disks never conflict.** A disk stores a start id before it announces it, so no peer knows a later one. The joined starts of X and Y were each stored by a quorum, and the quorums share a member Z.
   Say that Z stored X's first. Y took its bound from a round after Z had stored Y's id, and stored all ids in Z's answer. So Y knows X's joined start. If Z lost its disk in between, it had learned X's id again from its own quorum.
2. **A disk of another store conflicts with every current disk**, because neither knows any id of the other.
3. **A disk that has joined a clone conflicts with the original disk of every other member of its quorum there.** Both started anew in the clone. So the id that the disk knows of that member is not one of the original's,
   and the original does not know the disk's joined start. The disk therefore conflicts with a member of every majority that excludes it.
4. A replica keeps its data only if it conflicts with no member of any consistent majority among the answers. With at most a minority of faulty disks, the current disks are such a majority if all have answered, and otherwise the
   witnesses are. A bound is taken only from a quorum without a conflict. So no foreign log is ever the most advanced one, and the [earlier argument](restart-with-a-majority.md) covers old and empty disks.
5. A replica sets its data aside only if it conflicts with every consistent majority, so never while it is part of one. Two more cases need no majority, because they prove that the disk is not its replica's latest: its own sync record
   says so, or it knows the *last* start of a peer that knows its successor. That peer has not run elsewhere, because a process stores no peer's id before its own.
6. Start ids, the epoch and the cluster version are taken only from a peer that is verified and does not conflict. Growth follows one peer only if both disks are of one history, and otherwise a majority.
   An empty log belongs to every history, so its replica forgets the ids and the version that it had.

### Peers that are a majority

To production's third replica, two replicas of staging look exactly like its own group beside a foreign disk. Only the addresses differ. Comparing resolved addresses, as links do, would refuse groups behind proxies or address
translation, and the lookup that links fall back on needs a running store. So a replica that accepts a connection connects back to the member's address, and compares the two handshakes (`AddressCheck`). Both ends have then resolved each other.
From cluster version 3, the handshake has a random id of the process. Before that, two processes that have not registered yet look alike.

A process whose start id is the known one skips the check, so a reconnection needs no DNS.

### What must wait

The aim was that no combination with a majority of current disks stays down. That is impossible without giving up another promise, because these pairs show the same start ids, records and proofs:

| The majority is current | Its twin |
|---|---|
| One disk is of a later store or clone, no record shows its fork, and no other replica is running | That disk is the only current one, and the others were rolled back with their records, or are back on hosts from which they had moved. The shard must refuse |
| One disk is from a clone that ran on a bare majority, and no majority is running | That disk and a lagging one are current, and the third is an old or replaced one. Here too a majority is current, but it is another one |

In both, nothing is moved, and the log names the conflicts. I considered storing each start's bound, which would show that the original has committed since the fork. It decides only some of these cases, and needs
a list of starts per disk and a rule for its gaps, so it was not built.

## Evidence

`DiskEvidenceTest` runs the real `DiskEvidence`, `Recovery` and `GroupGrowth` on 414,000 combinations: nine kinds of disk, four states of the host, silent members, lagging members, and groups of three, of five, growing and grown.
None loses a write or moves a current disk. The shard waits only in the cases above, and when one of the three earlier replicas counts five during a pending growth. The first run found a fault of this change: a replica with an empty
log conflicts with nobody, so it followed a leftover disk into a growth that the others had not begun. Three disks of one other store among five listed members are a majority, and can win.

The test's first form had 4 million combinations and took 150 s. Those with silent members and no majority of answering witnesses were dropped for five members, since nothing happens in them until the silent members answer.

`history.pml` checks steps 1 and 3 for three replicas, over all interleavings of up to four starts (13 million states; the build checks three). Without the joined id, it finds the tester's clone. `ForeignDiskTest` has the tester's cases with real sockets and files.

## What a tester found

My first rule let any witness refute a disk that claims to be newer, and counted only a disk with a sync record as possibly newer. Both lost writes that the previous release had kept: two replicas that had moved with copies of their
directories started again on their previous hosts, where their proofs remained; and the only current disk lacked its record. Both are outside the minority that the exhaustive test enumerated. Now only a running replica refutes such a
disk, [even one without its record](bugs/previous-hosts-supersede-current-disk.md), and the majority waits too. If the current replica is silent, the two on their previous hosts still form a majority: they hold no evidence.

The tester also showed the second ambiguous case from its other side. One old disk with its record, beside a lagging one, waits after a reboot, where the previous release served. That release loses writes in the twin,
which needs a clone that ran after `trust-disk`. A [mark of the other starts](bugs/old-disk-beside-lagging-one.md) now tells the two apart.

## Cost

A start makes two more syncs, and each accepted connection from a new process takes one more connection. The member with the lowest id could join at a new IP address before its peers' DNS had it, and now waits for that as the others always did.
A disk that has only run with an earlier release has no `joined` file, so any of its ids counts. Step 3 then holds only if the clone started after the original's last restart.
