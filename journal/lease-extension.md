# Where a failover's time goes, and extending the old leases

## Problem

When a zone fails, nearly every cached result depends on a shard that has lost its leader. Reads then wait, and [their backlog](zone-fault-timelines.md#what-remains) overloads the survivors. Nobody had timed the steps with large caches.

## Timeline

A throw-away build logged each step in the simulation, with `--zones 3 --zone-round-trip 2ms --scale 0.03 --hosts 15 --shards 6 --key-share 0.5 --real-time`. It had 3.2 million results at 18,000 requests/s, and the two lost leaders had 262,000 grants.
Each column is one run, before the [order of successors](successor-order.md) changed. Times are in seconds after the fault. In the last two columns, a reclaim costs nothing and a new leader has no uncompiled code.

| Step | Crash | Pause | Crash, free takeover | Pause, free takeover |
|---|--:|--:|--:|--:|
| New leaders serve | 0.14 | 0.63, 1.08 | 0.15 | 0.64 |
| Leases lapse, and reads wait | 0.8 | 0.8 | Never | 0.8 |
| Writes resume | 1.55 | 1.94 | 1.14 | 1.14 |
| The last reclaim ends | 2.1 | 3.1 | 0.4 | 1.1 |
| Reads flow again | 2.1 | 3.2 | | 1.3 |
| Failed requests in 10 s, of 180,000 | 64,600 | 62,700 | 4,400 | 15,400 |
| Lost checkout-seconds | 1.4 | 2.0 | 0 | 0.7 |

**The largest piece is the new leader's work per key,** not the election or the wait for leases. It is also the least certain part of the model, which charges a leader 3 µs per key where [0.2 to 0.6 µs were measured](bulk-reclaim.md), and 1.1 s for
uncompiled code. Real shards have about four times as many keys, and some real hosts are three times slower. The outage ended before the 3 s limit of the lapse in all four runs. Most failures came after it, while the backlog and the lost zone's cold tenants
saturated a few hosts, whose links then became late and were suspended.

When the paused zone resumed, its own holders reclaimed their keys within 0.6 s. Links between services kept being suspended and resumed for 3 s more.

## The extension

A new leader delays writes until the old links are retired. So it can also renew their leases meanwhile, and reads would not wait for the reclaims. One round trip per holder suffices, with no work per key:

- An earlier leader writes a key without the holder's acknowledgement only after the link's deadline. So the link's entries still hold if the new leader's log ends before that deadline, which the votes' ages show.
- The new leader delays all writes until the link is retired or the extension ends, for at most 2.5 s. Its successor inherits that wait.
- It refuses if it has other initial values, or has inherited a block of another database, whose commit needs no further entry.

Commit `368f891f` has it, with unit tests, the simulator's coverage and a Spin model of 12 million states. None found a stale value, and each of six weakened models did. Its mutants were written but not run. The next commit removes it.

| Model of the leader | Fault | Failed requests in 10 s, without and with | Lost checkout-seconds |
|---|---|---|---|
| As above, but charged when it answers | Crash | 63,000; 50,600 | 1.6; 1.6 |
| The same | Pause | 60,700; 68,200 | 1.5; 1.8 |
| No uncompiled code, and 9 µs per key | Crash | 37,200; 50,700 | 0.6; 0.7 |

**Wrong guess: the leader can renew leases while it answers reclaims.** In the first model its loop was blocked before most holders had asked. In the second they were all extended within 0.8 s. But the reclaims and the waiting calls then made its iterations so long that
every renewal arrived nearly expired, and reads waited from 1.1 to 2.1 s. Writes waited longer than before.

## What remains

The extension can pay only if a new leader keeps its iterations short, by pacing the reclaims and the backlog of calls behind its leases. That should be measured on real processes first, because the model's costs decide the outcome here.
