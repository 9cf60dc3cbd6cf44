# A steep surge filled the load balancer's connections

**Found by** a model's benchmark: at four times the capacity through HAProxy, 10.5% of the writes failed.

**Cause.** A surge could wait for 2.5 s before shedding began, however steep it was. Each waiting read holds a connection, and writes then wait in front of the load balancer, where nothing ranks them.

**Fix.** Shedding starts once more than 1,024 requests wait and the queue grows 1.5 times as fast as requests have recently started.

**Test.** `CriticalityTest.steepSurgeLeavesAProxyConnectionsForWrites`. At four times the capacity, about 7,000 requests are open at most, instead of 16,000. Most arrive in the 0.5 s until the endpoint counts as congested.

**What failed.** A cap of 1 or 1.5 s of the *current* start rate also refused after a rise of the latency, while the limit was still growing (`toleratesShortQueuesOnASlowNetwork`), and at the end of a cache's refill.
Exempting a limit with a positive mean step exempted every overload, because a settled limit has one.

**Measured.** `overload-small.yaml`'s mix through HAProxy, with three cores for the servers, two for the generator and HAProxy, 4,096 connections without priorities, and a machine with a load average near 100. One run each.

| Offered | Build | Failed writes | Worst write p99 of 5 s | Most open requests |
|---|---|--:|--:|--:|
| 8,800/s | Before | 0 | 3.4 s | 16,400 |
| 8,800/s | After | 0 | 1.9 s | 7,600 |
| 13,100/s | Before | 58% | Timeouts | 66,000 |
| 13,100/s | After | 57% | Timeouts | 66,000 |

At 13,100/s, with 6,000 connections, the backlog was in the generator. It and HAProxy probably lacked CPU time: HAProxy alone took up to 1.1 cores at the lower rate.

The twelve cores of the original run were not available, so **its 10.5% was not reproduced through HAProxy, and the target of 0.1% is not shown at its size.**

**Cost.** A burst of more than 2.5 times the recent rate that queues 1,024 requests at a congested gateway is refused, where it could wait for 2.5 s.
