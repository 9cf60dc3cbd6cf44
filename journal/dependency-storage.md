# Storing the dependency graph

Two targets shape the manager's memory: 50 million edges at 24 bytes each, all bookkeeping included, and
60,000 dependents per level revoked within 20 ms.

## Edges

| Layout | Bytes per edge | Verdict |
|---|--:|---|
| A hash set of results per entry, and an array of entries per result | about 40 (estimated) | Over budget, and 50 million nodes for the collector to trace. Not built. |
| A growable `int[]` of dependents per entry, with lazy deletion | 8 to 16 (estimated) | Smallest, but dead edges stay until a compaction, so the budget is inexact, and a hot entry's array is copied as it grows. Not built. |
| Five `int` fields in paged arrays: doubly linked by entry, singly linked by result | 20 | Constant-time removal and exact accounting. Chosen. |

When an entry revokes a result, the edge leaves the entry's list, and its `next` field is reused for a list of
the entries that wait for that result. Freeing a result then visits only those, and not its other 199 edges.
Popping from the head also makes a sliced fan-out restartable without a cursor that deletions could invalidate.

## Acknowledge first, free later

A dead record is only marked. Unlinking its other edges and removing it from the hash indexes happens in later,
smaller slices. One thread driving an origin, a service and a gateway in memory, with nine edges per result, on a
shared 32-core machine:

| Dependents | Until the acknowledgement | Reclamation afterwards |
|--:|--:|--:|
| 60,000, first time (cold JIT) | 172 ms | 167 ms |
| 60,000, next four times | 16 to 43 ms | 68 to 79 ms |
| 600,000, after the first time | 307 to 335 ms | 970 to 996 ms |

Deferring takes about three quarters of the work off the write. The cost per dependent doubles at 600,000, which
suggests cache misses. Two guesses did not help beyond the noise: transparent huge pages (268 to 353 ms at
600,000) and release stores in place of volatile stores for the validity stamp (258 to 301 ms, against 281 to
631 ms in the same series). The volatile store stays, because it is easier to reason about.

## No index of grants by link or by timeout

Timeouts and closed links need to find their grants, but only after a fault. Linking each grant into a per-link
list would add 8 bytes and two cache misses to every acknowledgement. A grant stores its timeout, a small map
counts grants per distinct timeout, and a sliced scan of the whole table runs only when one has passed.

## Eviction

A grantor never sees the hits at its holders. To it, a popular report looks like a scanned one: two requests and
then silence. Any policy that ranks by local hits evicts both. The one signal that it gets is that the popular
result is requested again soon after its eviction, which is what the ghost queue of S3-FIFO records. Each popular
result is evicted once and then stays in the main queue. `MemoryBudgetTest` shows no popular miss in the second
half of a scan of 20,000 results through room for about 1,300.

Caffeine was not used here. Its admission is randomized and its maintenance is asynchronous, which a deterministic
simulator cannot drive, and an evicted result must stay tracked until its holders have answered.

## Cleanup must be paid for by allocation

Reclamation first ran a fixed 256 steps per loop iteration. In `dependency-overflow.yaml` one busy iteration saves several results
of 200 edges, so the busier the loop, the further cleanup fell behind. After 115 s the bookkeeping stood at exactly its 128 MiB,
handler runs per request rose from 1.12 to 1.40, and 1.1% of the scan was refused. Each slice now gets one more step per 16 bytes
requested since the last one.

## Eviction under pressure

On 45 machines, the run collapsed at 116,000 requests/s. Revocations tripled one second before the first error, and some managers were at their budgets; the
busiest hosts were also at their packet limit, so the cause is not certain. In the simulation (`--scale 0.01 --rate-factor 3`, budgets of 64 and 24 MiB instead
of 256 and 128), pressure more than doubles the work. A grantor cannot see the hits above it, and each eviction revokes a chain. Three cheap rules did not help:

| Rule | Handler runs per request at second 30 (the first overflow) | At second 78 |
|---|--:|--:|
| Today's (ample budgets: about 2.3 at second 78) | 5.5 | 5.0 |
| Every early response skips probation, not only an origin's | 4.7 | 4.8 |
| Also, a result with two or more grants is not evicted | 4.7 | 5.0 |
| Instead, 15 of 16 victims with a grant are spared | 4.8 | 6.5 |

The first only delays the overflow, and would pin half of the budget under a scan, so none was kept. The missing signal is use at the holders. They could report it in
`RELEASE` batches, or a full grantor could ask its holders to release their coldest entries instead of choosing for them.

## Smaller records

To choose among three larger designs, each got its upper bound in a throw-away build of the simulation, at no cost in frames or CPU. The storefront ran with default budgets (`--scale 0.03 --shards 3
--key-share 0.04`, minutes 15 to 20), and with a quarter of the dependency budget (`--scale 0.01 --rate-factor 2 --key-share 0.1`, minutes 5 to 8). One seed each:

| Calls, frames per request | Bound | Default budgets | A quarter |
|---|---|--:|--:|
| Records of 240 bytes | | 3.21, 9.97 | 6.36, 17.9 |
| Evict from the top | Every hit is counted at every level beneath it | 2.16, 6.48 | 4.24, 11.4 |
| Coarse records at an origin | Origins never evict | 2.04, 5.62 | 6.11, 16.1 |
| Flat arrays | Every record counts 110 bytes | 1.76, 4.68 | 2.79, 8.02 |
| | No bookkeeping is evicted | 1.75, 4.65 | 1.55, 4.18 |
| **Built: 112 bytes per key, 176 per result, 208 per entry** | | **1.83, 5.10** | |

We had put the cost of eviction at a fifth more frames, from runs of a few minutes. After a quarter of an hour it doubles them. Size beats both changes of the protocol, even at their bounds, and needs no
new rule.

A record was five objects: the handle, the key, a `ConcurrentHashMap` node and two arrays. The handle is now its own key and hash node, and an origin's, which needs nothing for content or
hits, has 56 bytes instead of 88. For a key, two entries and a result, the measured heap fell from 1,003 to 838 bytes and the counted bytes from 1,102 to 846. So a third of the gain is from
no longer counting every record as the largest kind. The index is sized by the budget, and never stops the loop to rehash. It has a secret seed in place of the library's tree bins.
A hit's time did not change beyond the noise of a loaded machine: 294 to 423 ns before and 345 to 445 after with 1,000 keys, and 1,722 to 1,891 and 1,581 to 1,763 with 100,000.

Fully flat arrays would gain the remaining 4% of calls. They were not built: a hit would have to copy a record that may be reused meanwhile, and allocate its handle.
Sharing one record between an entry and the result that passes it on falls under the same bound.
