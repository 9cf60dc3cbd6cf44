# Cached scans delayed all writes in a leader change

**Found by** model testers. With 60,000 cached pages, unrelated writes waited 2 to 4 s in a drain.

**Cause.** A new leader delays writes until its clients have moved every entry, and scans are sent again one by one.

**Fix.** A client sends at most 2,048 scans again, or 4,096 with many dependents, and revokes the rest. A bulk reclaim would need the
changed keys of each range; replicas keep only hashes, and a history per table would not help a busy table.

**Test.** `SuspensionTest.retirementWaitsForABoundedNumberOfScans`.

**Cost.** Results of the further scans miss once after a leader change.
