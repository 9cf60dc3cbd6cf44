# Recovering a replica whose disk cannot be trusted

## Problem

Raft assumes that a disk never forgets. If a write is on A and B only, B returns with an empty or old disk and A is paused,
B and C elect a leader without the write. With the recovery protocol disabled, `ReplicaRecoveryTest` fails within a second
for an empty, an old and a corrupt disk.

## Options

Only the last was built; the others fail on paper.

| Option | Outcome |
|---|---|
| Recover only when the disk is empty or corrupt | Misses an old disk |
| A clean-shutdown marker, or inode numbers and change times | A backup contains the marker; a block-level snapshot keeps the inodes |
| Peers remember a boot counter | A copy taken while the replica ran has the current counter |
| Ask only the leader | B may have elected C and forgotten it. B and the deposed leader A would form a second majority |
| Vote only after catching up from a leader | After a restart of all replicas there is no leader, and never will be |
| Ask every peer, then vote as if holding the most advanced log | Chosen. First start, full restart and replacement are one code path |

The cost is that one replica down plus one restarted is an outage, which plain Raft survives. It is not avoidable: B and C
cannot distinguish that case from the one above.

## Why that outage stays

It stays only for a disk that is not proven. [A later design](restart-with-a-majority.md) keeps the evidence in the memory of the host.

With C down and B restarted, A hears the same in two histories. In one, B's disk is intact. In the other, B and C elected C while A
was cut off and acknowledged a write, and B then came back with an older disk. A and B must not serve in the second, so they cannot
in the first. Nothing on B's disk helps, since a copy contains it too. Evidence has to be held by A, and two designs provide it:

| Design | Covers | Why it is not built |
|---|---|---|
| A draining B sends its final term and log position to exactly one peer, which vouches for one restart. With two such peers, a second restart could use the stale copy | Planned restarts | Stopping B while C is down is already an outage, which a rolling restart avoids by waiting for `/readyz` |
| While C is unreachable, B promises A not to talk to C until A releases it | Crashes too | If C was only cut off and A then dies, B and C cannot elect. That outage is new, and as likely |

The remedy is to replace C, which needs no data from it.

## Details that the first sketch lacked

- **Two rounds.** In a single round, C can answer, then receive an entry that the leader commits with B's old
  acknowledgement. A second round starts after every peer has dropped those acknowledgements, which makes the argument short.
- **The bound must be able to fall.** It may include an entry that its holder never synced and loses in a restart.
- **The bound must not rise,** or a replica under load chases it forever.
- **Two empty disks look like a first start** to their owners. The `incomplete` marker and the third replica's log tell them apart.

## Evidence

`RandomFaultTest` with `-Dfault.rounds=300 -Dfault.seed=2` injected 1,500 overlapping restarts, erased and restored disks,
partition changes and pauses under load, and lost no acknowledged entry. The protocol is argued and tested, not model-checked.

| Clause disabled | Fails |
|---|---|
| Asking the peers | `ReplicaRecoveryTest`, `VotingTest`, `RandomFaultTest` |
| The log bound | `ReplicaRecoveryTest`, `VotingTest` |
| No vote in the adopted term | `VotingTest` |
| Resetting the match index | Survived 60 rounds of `RandomFaultTest`, so `ReplicaRecoveryTest` got a case for it |

No test needs the second round. The first version of the lost-write test was wrong: it took a cut-off leader that had not
yet timed out for a newly elected one. It now requires that nobody leads in a new term and that every leadership check fails.
