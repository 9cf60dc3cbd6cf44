# Two old disks with proofs superseded a current disk without its record

- **Found by:** a model tester of the fix for foreign disks. The previous release refused to run here.
- **Symptom:** Two replicas had moved with copies of their directories, and started again on their previous hosts. The third, current disk lacked its sync record. It was set aside, and 10 of 50 rows were served.
- **Cause:** `DiskEvidence.mayBeNewer` let a proof refute a disk that counts as lost, and the majority waited only for a trusted disk. But a proof stays on a host from which its replica has moved, and a missing record says nothing about a disk's age.
- **Fix:** Only a running member, or a record that shows a fork, refutes a disk that may be newer. Both exceptions are deleted.
- **Test:** `DiskEvidenceTest.copiesFromBeforeARestartDoNotOutvoteTheCurrentDisk` replaces four chosen cases by every combination of current, old and empty disks on every kind of host.
- **Siblings:** That test found two copies from before a growth to five. They ignored the current replica's answers, because it counts other members, and formed a majority of three. Such an answer now counts as evidence if it conflicts (`GroupGrowth.isAnswerRelevant`).
  By reading: a disk that was behind its own record, but later than the majority, set itself aside (`copyThatIsBehindItsRecordExposesEarlierCopies`).
- **A tester of this fix found two more,** where the previous release kept the writes. If all three earlier replicas had copies from before a growth, they ignored the two current added ones, which they do not count.
  Those now contest a majority like any peer, and a start during a pending growth waits up to 10 s for them unless a peer is running (`GroupGrowthTest.addedMembersExposeCopiesFromBeforeTheGrowth`).
  And without any trusted majority, a disk behind its record yielded to an earlier copy, which `accept-loss` then continued (`copyThatIsBehindItsRecordDoesNotYieldToAnEarlierCopy`). Both branches now share `isRefutedBy`.
- **Cost:** A later store's disk or a clone without a sync record now makes a shard wait if no current replica is running, as it already did with its record. The log names the conflict. `isAmbiguous` and `ForeignDiskTest.twoDisksOfALaterStoreDoNotVouchForEachOther` permit that wait, and the latter also checks the remedy and a running majority.
- **Rejected:** The previous release told the cases apart by a start id that both disks have. Starts drop their earlier ids, so after a second restart of the current replica it loses the writes too.
- **No fix is possible** if the current replica is silent. The two originals and their hosts' memory then equal those of a majority that restarts while the third replica is down, which must serve (`originalsOfMovedReplicasDoNotServeWhileTheCurrentOneIsSilent`, an expected failure).
