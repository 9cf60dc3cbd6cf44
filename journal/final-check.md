# An independent check of ranked work, narrow outages and the Raft adapter

The changes after commit 99afa1ce reorder protocol work by criticality, confine the outage of one among many shards, order a leader's successors, move MicroRaft's internals
behind one class, and remove determinism hooks. A model that wrote none of them read their diffs, and checked the [guarantees](../docs/guarantees.md) on real processes.
**No run of the product had a stale read, a lost or duplicate write, a partial batch or an applied refusal.**

## Method

The [promise check](../testing/promise-check) records each request and response of counters that only increase, and compares every value with its exact bounds. It got three additions:

- `--many-shards` runs 17 shards, the least number with which an outage is narrow (R23). One shard fails over repeatedly, also in an overload, and an outage widens and narrows again.
- Reads of every criticality share their inner calls with the other reads, so they coalesce and overtake each other.
- One fault slows a leader until it hands over because of its queue. Pauses of 20 ms in every 24 ms did not cause that handover; 50 ms in every 60 ms did.

The machine has 32 cores. Unless a row says otherwise, a run shared 20 of them with other work, at a load average of 35 to 115, and had 30% of the check's request rate (40% with PostgreSQL).
Most used only the C1 compiler. Such runs judge safety, and measure no latency.

## The check can fail

| Defect | Reported |
|---|---|
| The unsafe mode `ttl` | 2,811 `stale_read` and 40 `expired_result` in 40,458 requests |
| The unsafe mode `async` | 740 `stale_read` and 293 `step_order` in 56,225 requests |
| A build that does not suspend the entries of a narrow outage, with `--many-shards` | 8 `stale_read` and 7 `step_order` in 678,360 requests |
| Five single edits of a real record: the previous value just after an acknowledgement, a future value, an applied write marked 503, and apply counts of 0 and 2 | Each, as the expected kind |

## Recorded runs

Each row is one run. A commit names the product; the check itself had the additions above, except in the first row.

| Commit | Run | Requests | Writes | Result |
|---|---|--:|--:|---|
| 1c009ddf | All 36 faults of two shards | 1,709,597 | 122,119 | **Failed** with `failed_request`: 267 reads got 503 during the cache mode switch, at a load average of 115. |
| 00f9eaf2 | 17 shards, large caches | 662,093 | 51,540 | Passed |
| b9731939 | Three zones, large caches, 14 faults | 904,380 | 55,339 | Passed |
| 6c3adbed | Three zones, a slowed leader that did not hand over | 225,094 | 9,101 | Passed |
| 6c3adbed | Three zones, a slowed leader that handed over | 155,488 | 7,831 | Passed |
| 6c3adbed | Upgrade from 2d9a8184 with TLS, faults during and after it | 711,861 | 51,606 | **Failed** for two reasons in the check, see below. |
| 6c3adbed | Spring Boot with PostgreSQL | 234,695 | 5,849 | Passed |
| ef144735 | 12 cores of its own, the full rate, TLS and default JVMs: mode switch, drains, failovers and surges | 1,744,501 | 113,019 | Passed. The mode switch failed no request. |
| 7ac0dd9b | `PostgresTracker` with PostgreSQL | 186,939 | 4,683 | Passed |
| 7ac0dd9b | The sidecar with PostgreSQL | 196,939 | 4,898 | Passed |
| a32239bf | The upgrade again, now finalized, and growth to five replicas | 830,099 | 58,288 | **Failed** with `failed_request`: 13 writes got 504 from 2d9a8184, see below. |

In the two upgrades, 36 and 13 writes got 504 in the phase `no fault`, while only 2d9a8184 ran. That release answers a failed expectation with 504, where the check expects 503.
In the first, `pulse store add-replicas` also refused to run, as documented, because the check had not finalized the upgrade. It now does.

## After the last fixes

These runs used commit **483f274c**, whose product code equals that of a32239bf. Two ran at a time on the 20 cores, with little other work, at 30% of the request rate.

| Run | Requests | Writes | Hits | Result |
|---|--:|--:|--:|---|
| All 36 faults of two shards | 1,545,382 | 106,442 | 604,886 | Passed |
| Three zones, large caches, 15 faults | 921,514 | 58,096 | 296,832 | Passed |
| 17 shards, large caches, 7 faults | 630,208 | 49,790 | 278,958 | Passed |

With 17 shards, repeated failovers and the pause or crash of each leader in turn failed no request. While an outage widened and narrowed, with one shard paused for up to 4 s,
154 reads got 504. The check permits that during a fault, and the earlier run had none. Its cause was not traced.

## Simulator

No seed violated freshness, audit, nondeterminism, memory or leak invariants. The seeds were new, and each range ran in all six scenarios.

| Commit | Seeds per scenario | Late survival | Late recovery (liveness) |
|---|---|--:|--:|
| 1c009ddf | 10,000 from 7,000,000 | 11 | 1 |
| ef144735 | 40,000 from 8,000,000 | 44 | 3 |
| a32239bf | 30,000 from 9,000,000 | 25 | 4 |

Neither kind is new. On the first range, `outages` and `default_lease_outages` had 14 late survivals at 99afa1ce and 10 at 1c009ddf, and both commits failed the same liveness seed.
On the second, `faults` and `default_lease_faults` had one late recovery at 99afa1ce and three at ef144735, which is too few to compare.
Of those three, two were a result that stayed suspended for 0.5 and 1.4 s beyond the limit. `SimulationKnownIssuesTest` has one of them.
All four of the third range were of that kind, and at most 0.6 s late. The other two liveness seeds had a read that took over 90 ms after the recovery; its cause was not traced.

## Review of the changes

| Change | Attempted counterexample | Why it fails |
|---|---|---|
| Invalidations run first | An invalidation overtakes a suspension, or a lease overtakes an invalidation. | Invalidations already started without waiting. Leases, resumptions and fences still wait in their link's `TaskSequence`. |
| A read of a higher rank starts an execution early | A late read gets an unsaved outcome that began before it. | An execution takes only the reads that arrived before its start. The rank changes when it starts, and which read is first. |
| Narrow outages | A link leaves R5's minimum before its dependents are suspended. | The change only selects suspension in place of a lapse, and omits the announcement. The defective build above shows that the check would notice. |
| Successor order | The reordered member list changes a disk's identity, or the list that peers compare. | Both sort the ids. Replicas of both versions shared a cluster in the upgrade run. |
| `RaftCore` | A moved step changes its order or its condition. | Each method was compared with the code that it replaces, including the leader's sync and the vote after a restart. |
| Handover of a saturated leader | It bypasses the barrier. | It calls the handover of a drain. |
| `SolePolicy`, field checks | A second policy runs without a hook that the first one removed, or a mutable field skips its check. | The second policy's constructor restores the hooks before it has a run. Only final fields take the shortcut. |
| Exit records | A witness finds an unlocked record of a live process. | The file gets its final name only after it is locked. A crash in between leaves a small `new-` file that nothing deletes. |
| Slower poll of the overrides | A stale result follows from an override that arrives late. | Every mode keeps every promise. But above 200 instances, an audit failure stops the other instances' caching later: after 80 s on average with 2,500. The manual says so. |

Commit b784f187 also changed `SimulationTest`, which now expects seed 246 of `long_lease_outages` to be at most 1 s late. Its safety checks are as strict as before, because the simulator reports
that violation only after all others have passed. Its time limit is not: that seed, one of 400, passed before and now has a second more. The same kind of failure occurs at 99afa1ce with other seeds.

## Promises

| Promise | Verdict |
|---|---|
| P1: an acknowledged write survives | Held through the crash of any process, of a zone and of all replicas, and with empty and old disks. |
| P2: a later read sees the write | Held in every run. |
| P3: every result matches an execution without caches | Held for each counter, through chains, diamonds, scans and early cutoff. Real chains were three services deep; the simulator has up to 18. |
| P4: results of a failed process end with its lease | Held in pauses, crashes and partitions, while clients kept reading at the affected gateway. |
| P5: writes may wait and reads may miss, but neither is stale | Held, also in overloads with failovers. |
| 503 means no effect; a write applies at most once; a batch is atomic | Held for every batch, each of which counts its applications. |
| A drain or a mode switch fails no request | Held, except for the one mode switch on overloaded cores. It passed in both later runs. |
| `expireAt` and `markUncacheable` | Held. |
| No false audit alarm | Held with every hit audited. |
| TLS admits only cluster certificates | Held in the runs with TLS. |
| The promises with PostgreSQL | Held, including the bound on hits during the database's outage. |
| A rolling upgrade fails no request | Not checked. The check restarts each shard's replicas together, and has no load balancer. That upgrade lost nothing. |
| Only permitted code is cached; row types; sidecar versions; several deployments; gRPC | Left to their tests. The first was also reviewed. |

## Not covered

The check had one machine and at most 59 processes, so it says nothing about the brief's scale: 60,000 dependents (it has 2,000 per key), tens of millions of entries, or the slower poll.
It had no clock fault, power loss or delayed packets. Zones and many shards ran separately, and without PostgreSQL. Backups, restores and Kubernetes were not run.
Files that only moved between packages were not read.
