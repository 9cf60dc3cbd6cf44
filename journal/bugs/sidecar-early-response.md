# An early 401 became 504

**Found** by a model tester. An application refused a large upload without reading it, and closed the connection.

**Cause.** The failed write closed the channel before its pending response was read.

**Fix.** The channel stays open after a failed write, until its input ends.

**Test.** `ApplicationFaultTest.deliversAResponseThatPrecedesTheEndOfTheRequest`

**Cost.** None.
