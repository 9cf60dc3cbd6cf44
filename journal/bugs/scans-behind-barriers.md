# Scans behind write barriers stopped leaders

**Found by** a model tester. Bulk writes under scans overflowed the stack or stalled the event loop.

**Cause.** A scan nested one callback per proposal, a batch waited once per pair of key and range, and released reads ran in
one step.

**Fix.** A read waits for one barrier at a time and then passes the read queues again. A batch finds each range once.

**Test.** `ScanBarrierTest`, `LargeScanTest.scanThatWaitedForAWriteIsPacedAgain`.

**Cost.** Not measured.
