# Values changed under valid leases

**Found by** a model tester. Old initial values outlasted a deploy, and a paused gateway served a write that a recovery had
lost.

**Cause.** The version ignored file names and later overwrites, and only writes waited for the predecessor.

**Fix.** A leader with another version waits before it serves initial values or writes; after a recovery, every call waits
one lease. A changed class path makes the version random.

**Test.** `LeaseWaitTest`, `ValueVersionTest`. `ClassPathMonitor` has no JUnit test.

**Cost.** A shard serves one lease later after two replicas restart together.
