# A changed `pulse.generation` refused all commits

A model tester found it. After all sequences were raised by 1,000, or after a data-only restore of another installation, the only cluster
counted as a copy until `detach` and `attach`. It was a regression of the [check for copies](postgres-store-copy.md).

**Cause.** Nothing told such a value from one that a copy of the store had set.

**Tried and undone.** `a86c0422` kept a checksum in a second sequence, and reset a value that did not match to the first one. The tester's script passed.
But every store covers that value. A second model tester let an outdated copy take the database over, and then got a lasting stale hit. Remembering
the refusal in each process stopped a running copy, but not a new process such as `exec`. A refusal is the lesser bug.

**Open.** The change erases what tells the copies apart, so a fix must keep the true value elsewhere. A table for it was not built, for lack of
time. It would add a row version a second, fail data-only restores, and halt the subscribers of a `FOR ALL TABLES` publication.

**Test.** `PostgresKnownIssuesTest.commitsAfterAllSequencesAreRaised`.
