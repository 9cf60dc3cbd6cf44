# One old disk beside a lagging one waited for an operator

- **Found by:** a model tester. The previous release served.
- **Symptom:** C was down while A and B restarted. A then returned to a copy from before that restart, with its record, and all hosts rebooted. Two disks were current, but the shard waited.
- **Cause:** {A, C} and {B, C} are both consistent majorities. The same start ids arise if A is current, and B's disk has run in a clone of A and B alone.
- **Fix:** Such a clone starts only after `trust-disk`. So the file `joined` marks a disk as *original* if one start has heard from every peer, and each later one had a real proof. An original disk that is in a consistent majority excludes a disk whose successor it knows, if that disk knows one of the original's own starts.
- **Test:** `ForeignDiskTest.oldDiskBesideALaggingOneIsSupersededAfterAReboot`, and `diskOfAPartialCloneSupersedesNoCurrentDisk` for the twin. `DiskEvidenceTest` no longer permits a wait for any old disk.
- **Cost:** One byte of the status. A disk without the mark waits as before: after `trust-disk` or a crash during a start, until a start has heard from every peer.

## Why it is safe

A mark of `trust-disk` was rejected earlier, because its absence would prove nothing on a disk of the previous release. This mark is the opposite one, so its absence only keeps the wait. It names the joined start, so any later start without it, also by the previous release, ends it.

A copy has no proof, so it becomes original only by hearing from every peer of its clone. It then knows a start of each member that no disk of the first cluster has, and is in no majority with them.
The last condition covers replicas that have moved, whose originals start again with their proofs: a current disk then knows a start that the original does not have.

## A later store's disk without its record

That wait stays, although the previous release served. Take a store S, and a later store T with the same names, such as a restored backup. Two hosts have S's disks and records, and the third has T's disk without a record.
Either S is in use and a wrong volume was mounted, or T is in use, two hosts have returned to snapshots, and the third has lost its record. Every byte on every host can be equal in the two cases. They differ only in which store the operator wants.
A store id on each disk would tell that the stores differ, which the start ids show already. Serving loses all of T's writes in the second case, so the shard changes nothing and names the conflict (`DiskEvidenceTest.diskOfALaterStoreWithoutItsRecordNeedsNoOperator`, an expected failure).
