# A reshard refused new tables, and overwrote counts

**Found by** a model tester, as a lead, and by reading. A reshard asked for the count of a table that got its first row meanwhile. With
`--partition-parts`, it replaced a recorded count on which no row depended, without revoking cached absence.

**Cause.** It read the counts before its scans, and wrote them back unconditionally.

**Fix.** It reads them again after the scans, prefers a recorded count, and writes each with an expectation.

**Test.** `PartCountTest.reshardAcceptsTablesThatGetTheirFirstRowsMeanwhile` and `reshardKeepsARecordedCountThatNoRowDependsOn`.

**Cost.** One commit per count that a shard lacks.
