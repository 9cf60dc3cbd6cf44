# A follower of the shared poll missed a change of its own pool

A model tester found it. One of two instances switched its pool to a restricted role, and had hits with the previous role's rows 30 s later.

**Cause.** Only an own poll compared the pool's settings, and a follower borrowed no session. For the same reason, a follower with a pooler of its own missed a failover.

**Fix.** A follower that caches checks the server, role and settings of one session a second, and polls by itself if they differ from its last poll's. So does any session that it fetches.
A full poll every 2 s would have cost as many transactions, and hashed the catalogs. Reading the pool's user name would have missed every other way to switch.

A sibling existed without a shared poll: the last session of the old role could cache a result after the poll had seen the new role. Sessions of a role that the poll has left now cache nothing.

**Tests.** `SharedPollTest.followerDropsResultsWhenItsPoolGetsAnotherRole` and `followerNoticesThatItsPoolReachesAnotherServer`; `SessionTest.doesNotCacheRemainingSessionOfThePoolsFormerRole`.
The fixture of `SharedPollTest` now recognizes a follower by at most 3 of 16 borrows, instead of none of 7.

**Cost.** One short query a second for each follower that caches. At 2,500 instances that is up to 2,500 a second, where the shared poll had left 170, and separate polls had needed 22,500.
