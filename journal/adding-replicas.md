# Growing a shard from three replicas to five

## Problem

The member ids of a shard were fixed, so an existing store could reach five replicas only through a backup.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| MicroRaft's membership changes, one member at a time | The members would be in the log and in snapshots, which changes both formats. [Recovery](restart-with-a-majority.md) would have to find a quorum of a membership that an old disk has forgotten |
| Restart each replica with the new list | A leader that counts five needs all three earlier replicas, so the next restart stops the shard |
| Each replica switches in place, and the added ones recover as empty disks | Chosen. The cluster file stays the only record of membership |

## Why it is safe

A majority of five that lacks both added replicas is all three earlier ones, so it intersects every majority of three. The danger is {C, D, E} beside {A, B}. An added replica is empty, so it takes part only after three
witnesses have answered, and it accepts only answers from replicas that count five. The first to join has therefore heard that A, B and C have all switched durably, and takes a bound that covers everything committed before.

A disk from before the switch counts three again. Its start hears from a peer that counts five, and switches before it does anything else.

This needs a new majority to contain every old member, so it works from n to 2n - 1. Shrinking needs another rule, and was not built.

## Cost

Between the switch and the first added replica's catch-up, the shard tolerates no failure, and commits wait for the slowest of three. A crash then pauses it until that replica has restarted. Learners would
shorten that time from a snapshot transfer to a round trip, and were not built. A replica switches only while all five are running, so an edited file alone never reduces availability.

MicroRaft reinstalls the member list that came with a snapshot. A download that began before the switch would have undone it, so that list is now a live view.

## Evidence

`GroupGrowthTest` restarts and isolates replicas during the change under load, and then stops two of the earlier ones. `ReplicaChangeTest` does it with real processes and checked clients, and no request may fail.
