# A surplus response went to the next client

**Found** by a model tester. A route sent its response twice. The next request on that connection got the copy: another user's
account, or a 200 for a write that the application refused.

**Cause.** The client noticed the wrong `Pulse-Context`, but only kept the response out of the cache.

**Fix.** Such a response is discarded, and the read is sent again on a new connection. A write cannot be repeated, so it always
takes a new connection, whose first response is its own. Answering 504 instead was rejected: frameworks' error pages do not echo
the header, so ordinary 404s would have become 504.

**Test.** `ApplicationFaultTest.lateSurplusResponseReachesNoClient`

**Cost.** One loopback connection per write, and a second run of a read whose response lacks the echo. Not measured.
