# Moving a zone's leaders

## Problem

When a zone fell silent, its shards had no leader for 1.3 s, and the successor then waited a whole lease. A zone whose packets took 300 ms longer kept its leaders for 20 s, and one with a smaller
delay kept them for good. With five replicas, three or four followers time out together.

## Decisions

These were reasoned from the code. Only their sum was measured.

| Question | Choice | Rejected |
|---|---|---|
| How long may a leader be silent? | 0.6 s, which follows from the shorter default lease | 0.3 s. The lease ends later anyway, so writes would gain nothing, and pauses of 0.5 s occur (below) |
| When does the successor's wait begin? | At the latest instant at which one of its voters followed a leader. Each vote carries that age | At the election, which adds the 0.6 s to the lease. The candidate's own age is no bound: the old leader may have kept a majority without it |
| Who wins among simultaneous candidates? | For three ticks, the one with the best log answers every rival's pre-vote with its own | Answering only the first rival, as with three replicas. With three survivors of five, two candidates then split a vote that needs all three |
| What about a delay of 100 to 300 ms? | The leader is replaced after 4 s, but at most once a minute | Without that limit, an overloaded shard would pass its load from leader to leader |
| When does a leader return? | After the replica has been ready for 45 s, and only with few grants, as before | Under load. [That once cost as much as the crash](store-writes.md#faults-found-while-writing-it). The price is that a recovered zone leads nothing while traffic lasts |
| How does a zone give up its leaders? | A replica says in its pongs that it refuses transfers, and a successor in another zone is preferred | Handing over to any ready follower, which may be draining too |

The first rule for the return restarted its 45 s whenever one ping was late. After a start on starved cores, a shard then missed its preferred leader for good. Only an absence of 2 s counts now.

## Measurement

One run of `pulse bench` with three gateways and three shards of five replicas, 3 ms between zones, and 300 requests/s, of which 15% made three writes in sequence. All 18 processes shared three cores of a busy
machine, and were still compiling during the first fault. All 51,699 replies were checked, with no violation.

| Fault | New leader after | Lost checkout-seconds |
|---|--:|--:|
| A zone pauses | About 0.7 s, in one term each | 2.78, with errors and slow requests already before the fault |
| A zone's packets take 300 to 400 ms longer | About 1.5 s | 0.43 |
| A zone crashes | Not timed apart | 0.07 |
| With that zone down, a third replica of a shard crashes and restarts | The shard returned after 12 s, nearly all of it the JVM's start | 8.25 |

From the first follower's timeout to the new term took 120 to 130 ms. The times in the table are estimated from the logs and the schedule.

The run also had one election that no injected fault explains, three seconds after the paused zone resumed. The collector paused replicas for up to 566 ms on those starved cores, so 0.6 s has little slack there.
