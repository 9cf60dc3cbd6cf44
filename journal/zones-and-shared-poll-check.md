# An independent check of zone faults, lapses, the limiter and the shared poll

A model-made check of the changes from 17a16431 to 410ef6dd, by a model that wrote none of them. In 4.9 million requests it saw no stale read,
no lost or duplicate write and no applied refusal. A separate gRPC probe found one wrong answer, which 3b9521ae fixes.

All runs shared a 32-core virtual machine with a load average of 30 to 217, so no timing here is a measurement. The database was PostgreSQL 15.

## Additions to the promise check

| Addition | Reason |
|---|---|
| `--zones`: 22 processes in three network namespaces, with five replicas per shard | No check had dropped real packets. The client is in the router's namespace, so it keeps reading in the isolated zone while it writes through the others. |
| `--large-caches` | Leases lapse only from 4,096 entries of late shards. One `counters` instance reported 28,046 entries. |
| Surges of expensive reads, and writes with an expectation | Each of these writes records its id, so a 503 is compared with the store afterwards. |
| Old disks after `add-replicas` and `replace-replica`, restored with their sync records | They restart beside replicas that missed the last writes, while the current ones are paused. |
| Each PostgreSQL instance is paused and killed in turn; the database is paused; a synchronous standby is promoted | Nothing shows which instance is the poller. It keeps that role until it fails, so one of the faults hits it. |
| A copy of a counter behind a composite key | Each change inserts, deletes and moves a row. |

## The check can fail

| Deliberate defect | Result |
|---|---|
| `--mode ttl` | 257 stale reads and 9 expired results in 48,393 requests |
| A hit outlasts its lease by 1 s, with `--zones --large-caches` | 27 stale reads and 3 out of order in 94,608 requests |
| A PostgreSQL write bypasses tracking | 64 of 64 reads were stale, in all six runs that reached it |

No defect was planted in the limiter, the shared poll, composite keys or replica recovery, so the sensitivity to those is not proven.

## Runs

The load was 0.12 to 0.4 of the default, and only the run on db402254 had TLS. "Failed" never means a wrong answer.

| Commit | Check | Faults | Requests | Result |
|---|---|--:|--:|---|
| f471a596 | Zones | 14 | 459,328 | **Failed**: 3,276 reads got 503 without a fault or during the drain |
| f471a596 | Failovers, surges, replaced and added replicas | 7 | 557,587 | **Failed**: 4,070 reads got 503 without a fault |
| f471a596 | `PostgresTracker` | 16 | 219,749 | Passed |
| f62043a4 | `PostgresTracker`, frequent commits | 0 | 25,551 | **Failed**: 391 errors without a fault; the first fault's delayed writes did not all reach their commit |
| f62043a4 | Sidecar | 10 | 280,850 | **Failed**: 54 reads got 503 without a fault, and the check's own deadlock below |
| 7a15ddec | Spring | 9 | 78,431 | Passed |
| db402254 | The 31 earlier faults, with large caches | 31 | 530,220 | Passed |
| 410ef6dd | Zones, on 12 cores | 14 | 1,078,782 | Passed. The drain and its reversal failed none of 57,078 requests. |
| 410ef6dd | Failovers, surges, replaced and added replicas, on 6 cores | 11 | 1,058,584 | **Failed**: 574 reads got 503 without a fault, 15 to 23 s after a cold start |
| 410ef6dd | `PostgresTracker`, frequent commits | 26 | 360,572 | Passed |
| 410ef6dd | Sidecar | 17 | 196,079 | Passed |
| 410ef6dd | Spring | 9 | 103,409 | Passed |

- Other work on the same cores is the likely cause of the refusals, but no run isolated it. The failed run on 410ef6dd was not repeated.
- Three kept histories have 78,434 writes with an id that got 503, and none of them applied. Of their 83,002 refused writes, 39,263 were refused as overload and 31,208 after a failed expectation.
- In 27 pauses of PostgreSQL, the last hit started 1.77 to 2.04 s after the pause began. The documented bound is 2 s, and the check allows 2.5 s.
- The check had two bugs. It took two expected errors in the logs for violations: an empty shard before `store init`, and a superseded disk that it had restored itself.
  And it updated every row while a paused writer held a row lock, which left a gateway paused for 9 minutes and 5,189 requests unanswered.

## gRPC, the codec and the code checks

These probes are not in the repository.

**A partial response at the request timeout.** A method that loops until `Context.isCancelled()` returned its partial result, with the status OK, to a client without a deadline.
The flag turns true before the listener that ends the call runs, and the run was only marked as unsaved. So the result was never cached or shared.
Reading found it. A first probe reproduced it in 0 of 642 timeouts, which wrongly suggested that it was theoretical; a second one did in 2 of 2,051.
`RequestTimeoutTest` forces that order, and failed before the fix.

| Probe | Result |
|---|---|
| 1,324 cancelled calls on five routes, and two further calls of each key | All 3,562 further responses were complete. |
| Blackbird against stock Jackson: 18 record types with generics, overridden accessors, several constructors and similar names; 180,000 documents | No difference in value, bytes or refusal, on f471a596 and 410ef6dd |
| A Spring Boot gRPC method that uses `@Cacheable`, `@Async`, scoped and JDK proxies, mutable fields, the environment, events or an `ObjectProvider`, or that has an advice | Each was answered correctly and not cached. |
| The cached field-read checks | Only read. They remember a value only if its inspection has no restriction, as before. |

## Review of the tests that changed since 17a16431

No seed range shrank, no existing workload became lighter, and no freshness or durability assertion was relaxed. These changes lacked an equally strict replacement, and a [later review](restored-tests.md) followed each up:

| Test | Change |
|---|---|
| `refusesNothingUntilANewJvmHasCompiledItsCode`, `keepsItsLimitIfCompilationResumesDuringOverload` | Nothing requires refusals to begin when compilation ends, or the limit to stay when it resumes. A constant delay of 200 ms from the start must now be admitted, by design. |
| `admitsLessThanOneRequestAtATimeAmongManyInstancesAndRecovers` | It gained 1 s of timely load, so it no longer covers an overload from the first request. |
| `OverloadDetectorTest` | It was deleted with its class. `CriticalityTest` covers the behavior, but not the six cases at the thresholds. |
| `OverloadTest.entryServiceShedsWhileLeafIsCongestedAndThenRecovers` | A constant delay became a capacity of 50 calls a second. That is the better model, but another load. |
| `ShortLeaseTest.readsStopWaitingForAShardThatStaysDown` | Its bound rose from 1.7 to 3.7 s with the product's wait, and is now checked from both sides. |
| `mutants.txt` | The mutant for one pause of a holder became a coarser one, which a unit test detects. Another went with the line that it mutated. Both `SlowHolderTest` cases remain. |
| `deploy/check-pods` | It has more faults and a checked load, but no longer requires a hit. It would pass if nothing were cached. That assertion has since been restored. |

`SimulationKnownIssuesTest` changed its seed, which only selects an example of an open issue. The simulator's recovery bound and `ZoneBenchTest` became stricter.
The rewritten `check-pods` and `PostgresServer` were only skimmed.

## Not covered

- Delayed packets. A slow zone was one that ran for 50 ms in every 400 ms, or lost a quarter of its packets.
- Partitions with TLS or PostgreSQL, a standby that lacks commits, poolers, PostgreSQL 18, clock faults, power loss and upgrades from 2d9a8184.
- The growth of an idle shard, which the bug of e9c63f4d needed. These shards took writes throughout.
- gRPC under process faults, Kubernetes, and caches of production size.
