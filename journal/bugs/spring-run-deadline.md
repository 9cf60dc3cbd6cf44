# Spring: the deadline of a run failed a slow call

Found by a model tester. Two sequential calls, each within `request_timeout`, gave 500 only with the annotation.

**Cause.** All calls of a run shared one deadline, and a call that it cut off was repeated only in some cases.

**Fix.** Each call by service name has its own timeout, and is never repeated.

**Test.** `CallTest.completesCallThatEndsAfterRequestTimeoutOfRun`, which failed before the fix.

**Cost.** Not measured.
