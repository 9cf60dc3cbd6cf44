# A disk's proof omitted its member list

## Symptom

None in use; no release had the code. It appeared while `recovery.pml` was being written, because the model has to say what a proven disk remembers.

A shard grows from three replicas to five. Replicas A and B then stop, and C, D and E commit a write. A and B are restored from copies that were made just before the growth, without a reboot, and start while
the others are unreachable. They elected a leader as a majority of three, which lacked the write. Two old disks of five are within the guarantee.

## Cause

The [proof](../restart-with-a-majority.md) is a position in the log. The member list and the peers' start ids are in the file `identity`, and changing them moved no position. On a shard without writes,
a copy from before the change therefore reached the proof. Both replicas counted as witnesses, so neither waited for C, which would have made them count five.

## Fix

A replica syncs one more log record after either change, before it reports it. A digest of `identity` in the proof would also work, but a crash between the two writes would then cost an intact disk its proof.

`GroupGrowthTest.disksFromJustBeforeTheChangeAreNotProven` failed before the fix. The model's variant `WEAKEN_PROOF_COVERS_MEMBERS` finds the fault in 7 million states.

## Wrong counterexamples

The model's first two counterexamples were its own. It remembered only whether a replica knew the latest start of a peer, so a second restart erased the knowledge of the first. And it allowed two old disks while
the shard still had three replicas.
