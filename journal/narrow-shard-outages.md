# One shard among a hundred

## Problem

On 450 machines, one of 100 shards changed its leader 23 times in 170 s, and most requests of the whole cluster failed. Its overload had a cause of its own. But three rules, all written for clusters with a few shards,
spread any one shard's outage to requests that had no key on it:

- Every holder with a late store link announced the outage (R23). Reads then waited up to 4 s for any suspended result, also for one that a late service link had suspended and that another instance could have supplied.
- A holder with 4,096 entries of that shard let all leases above it lapse for up to 3 s.
- A request that waited for the shard was reported as stalled. It then held its admission slot for 2 s and lowered the limit, so the others queued behind it.

## Choice

These rules now apply only if a holder awaits at least one in 16 of the store's shards. Up to 16 shards, nothing changes. The share is reasoned and was not varied: at one in 16, half of the results with ten keys depend on the outage.
It counts the store's shards and not the holder's entries, because a service with one row would otherwise announce every outage of that row's shard.

| Not built | Why not |
|---|---|
| A bit per suspended result that says whether a shard is the cause | Reads that do need the shard would still wait at the gateway, which saves about 0.3 calls per request during the outage. It needs a change of `SUSPEND`, and announcements on every link. |

## Measurements

The storefront ran in the simulation with `--zones 3 --scale 0.03 --hosts 18 --shards 48 --key-share 0.1`, at 18,000 requests/s, once per cell. Its holders are below the 4,096 entries, so only a unit test covers the lapse.

| Fault | Figure | Before | After |
|---|---|--:|--:|
| A shard answers nothing for 3 s of every 5 s | Read p50 in the worst second, ms | 120 | 26 |
| | Read p99, ms | 3,031 | 3,195 |
| | Lost checkout-seconds | 2.2 | 2.4 |
| | Calls per request | 2.67 | 3.03 |
| Every 5 s, a leader's packets take 250 to 350 ms longer for 4.5 s | Read p50 in the worst second, ms | 74 | 40 |
| | Read p99, ms | 586 | 741 |
| | Failed requests | 11 | 0 |

Without a fault, read p50 is 11 ms. The requests that need the shard gain nothing, and they are many: while one of the 48 shards was down for over 4 s, 29% of all requests failed, because a page reads up to a hundred keys.

## What failed

**Suspending a slow leader's link before its lease lapses, as for a service.** No unrelated read then waits at all. But the reads that need the shard waited for as long as it stayed slow, although it was answering:
read p99 rose from 586 to 4,014 ms, 580 requests timed out, and read p50 hardly changed (17 and 16 ms). So a leader whose leases still arrive may still delay all reads by up to 260 ms at a time.

**Wrong guess: the coarse announcement is the main cost.** With a leader's pause every 5 s and a service instance's pause every second, narrowing only the announcement changed read p99 from 406 to 379 ms.
