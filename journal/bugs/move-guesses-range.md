# A move copied and deleted rows outside its range

**Found by** a model tester. Rows of a table that was first written during a reshard were lost or duplicated.

**Cause.** A key without a known part count counted as in range, and a deposed leader deleted through a client.

**Fix.** Only keys that are proven in range are copied or deleted. Deletions are writes of the term.

**Test.** `PartCountTest`.

**Cost.** Not measured.
