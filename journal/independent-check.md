# An independent check of the promises

A model-made check, by a model that had written none of the product, its simulator or its checker.

## Method

The benchmark's checker shares the workload language, and its authors' assumptions, with the services that it checks.
[`testing/promise-check`](../testing/promise-check) has its own application, client and analysis. A general linearizability search
was not built: with counters that only increase, each response has bounds that two binary searches find, and a threshold over
a counter is still checkable. The price is that deletes and values that return to an earlier state are not exercised.

## Can it fail?

Each row is one run with an unsafe mode, or with one line of the product changed.

| Defect | Result |
|---|---|
| `--mode ttl` | 88,540 stale reads in 185,000 requests |
| `--mode async` | 2,787 stale reads and 537 out of order, in 176,000 requests |
| A hit ignores its guards | 3,838 stale reads |
| Early cutoff keeps a changed output | 517 stale reads |
| A hit ignores its lease | 70 stale reads |
| A new leader does not wait | 46 stale reads |
| No deduplication | 113 batches applied twice |
| A restarted replica asks only one peer | 4,984 stale reads, and the shard stopped |
| A write whose link is lost gets 503 | **Passed** at first; then 15 refused writes applied |

The last defect survived because only about five writes were in flight at a crash. The followers are now paused for 200 ms
before each one. The check also had two bugs of its own: it expected rows under keys that never got any, and it tolerated
errors in randomly appended drains, so the first lost requests showed only in its table.

## Findings

Nine runs, six with TLS and one with a 1 MiB dependency budget, sent 16.2 million requests through 160 faults and mode
switches. None showed a stale read, a lost or doubled write, an applied 503, an audit alarm or an accepted foreign certificate.

The run on `5edc26e` had 1,320,281 requests and no wrong answer, but **failed**: the restarted gateway refused 77
reads, which is the open finding below. The check was not relaxed. Admission then exempted the first 200 requests of each
endpoint, and the last run, on `4f5c9b4`, passed with 1,289,521 requests. One pass does not close an intermittent failure.

| Finding | Found by | Outcome |
|---|---|---|
| A draining gateway lost 30 to 299 requests in 5 of 9 drains. Closing the listening socket reset its accept queue, and the first timer tick closed idle connections just as clients turned to them. | The check | Fixed; none lost in 24 drains since |
| The JSON codec moved every `OffsetDateTime` and `ZonedDateTime` to UTC, gave enum constants with equal `toString` one cache key, and rounded decimals in JSON query parameters. | Reading, then a round trip | Fixed |
| A Spring method that called another service with a `RestTemplate` or its own `RestClient` was cached and never invalidated. | A documented limit | Detected for beans and injected builders |
| A restarted instance gets its full share of calls at once. Its cold JVM looks congested, and admission control answers 503 for about a second: 10 to 77 reads in 5 of 14 gateway restarts with TLS, and four writes in 1 of 8 inner restarts. Without TLS, a cold gateway took up to 5 s to answer. | The check | **Open**; the check fails when it happens. Untried: a slow start in routing, or a warm-up before listening. |

Reading the protocol, the store's pipeline and sessions, replica recovery, the call path and the three integrations found no
stale read and no lost or doubled write. Two suspicions were wrong. Early cutoff cannot alarm the audit through a handler that
reads one key twice, because two edges exclude a re-run. A re-run that branches into PostgreSQL marks itself unsaved.

## Tests that their authors changed after a failure

| Test | Verdict |
|---|---|
| `storeReadsGrowWithInstancesNotReaders` | Its bound had been made to grow with elapsed time. With the audit off and misses looked up again on the loop, 300 repetitions on a loaded machine never exceeded the original 4, which is restored. |
| `ReplicaRecoveryTest.assertNoElection` | Strict enough. It fails when a replica with an old disk asks only one peer, and when two lost disks are ignored. An election before it samples the term still fails its leadership check. |
| The simulator's three relaxed recovery checks | Acceptable, by reading. All are bounded, so a permanent miss or leak still fails. Retrying reads does hide most intermittent lease lapses. |
| The simulator's two excluded parameter combinations | The exclusion also removed their safety coverage. With both restored and mixed leases forced, 30,000 seeds gave 12 liveness failures and no stale read. |

The check also passed on `6f0cf77`, the last change to product code: 1,288,867 requests with TLS and every hit eligible for audit.

## Second round: failover rules, admission control and the integrations

Again by a model that had written none of the code. All timings are rough: the runs had 3 to 9 cores of a shared 32-core
AMD EPYC virtual machine with a load average of 19 to 79. The database was PostgreSQL 15; version 18 was not checked.

### Method

`run_postgres.py` reuses the client and the bounds. Its three applications were written from the user docs. Design choices:

- **A counter is a sum over three tables,** and each write changes it through one table only. One row per counter would
  pass with the join's dependencies missing.
- **A deferred trigger sleeps inside `COMMIT`.** That holds a writer after its barrier with no hook in the product, in all three
  integrations, and the commit then succeeds after its writer has died. A writer that stops before it sends `COMMIT` is hit only by chance.
- **The check reads the database after each fault,** so an unacknowledged commit bounds later reads too.
- **Some keys are written only by faults,** and each fault waits until they all hit. On a hot key the next write masks a lost invalidation.
- **Every run ends with a write that disables the triggers in the catalog,** and fails unless that is reported as stale.

### Can it fail?

| Defect | Result |
|---|---|
| `--mode ttl` | 6,906 stale reads in 39,949 requests |
| The write that bypasses tracking | 64 of 64 reads stale, in each integration |
| Joined rows get no grants (sidecar) | 504 stale reads |
| `pulse.has_ended` is always true, so a block is deleted before the commit | 781 stale reads and two audit alarms |
| A new leader grants a reclaimed key that has changed (R17) | **Passed** at first; then 110 stale reads with PostgreSQL, and 2 with the store |

Wrong guess: that two failovers in a row would exercise R17's comparison. They did not expose the defect. It shows when a holder is
paused across the failover and the writes that follow, so both scripts now have that fault. The control first found only 32 of 64 reads:
on keys with an unacknowledged commit, the count of acknowledgements lags the value. It now reads the database after its write.

### Runs

Except for finding 8, no run on unchanged product code showed a stale read, a lost or doubled write, an applied refusal or an audit alarm.

| Commit | Check | Cores | Requests | Hits | Faults | Result |
|---|---|--:|--:|--:|--:|---|
| `2e9eec8` | Java API | 3 | 1,817,601 | | 14 | **Failed**: findings 1 and 2, and a cold gateway's 503 and 504 |
| `38cef31` | Spring and sidecar, at once | 3 | 625,221 | 312,782 | 3 and 18 | **Failed**: overload, and finding 3 |
| `96a2544` | Spring, at 0.4 of the load | 3 | 129,908 | 75,090 | 19 | Passed |
| `997301b` | Java API | 8 | 1,435,921 | 592,231 | 16 | **Failed**: finding 2 |
| `997301b` | `PostgresTracker`, Spring, sidecar | 6, 6, 8 | 735,518 | 456,346 | 18, 19, 20 | Passed |
| `acdafdd` | Java API | 8 | 1,412,223 | 633,538 | 17 | Passed, with finding 2 still unfixed |
| `08d1200` | `PostgresTracker` | 8 | 237,706 | 154,659 | 19 | Passed |
| `08d1200` | Spring | 8 | 280,227 | 178,940 | 20 | Passed |
| `08d1200` | Sidecar | 7 | 270,311 | 166,734 | 21 | Passed |
| `c64ee21` | Java API | 8 | 1,519,669 | 673,536 | 17 | Passed |
| `1bdf014` | Spring, at 0.4 of the load | 3 | 122,560 | 73,323 | 20 | **Failed**: 44 stale reads, finding 8 |
| `c3f5955` | `PostgresTracker`, Spring, sidecar, at 0.4 of the load | 3 | 377,480 | 222,463 | 19, 20, 21 | Passed |

In the last three PostgreSQL runs, joins on idle keys had 100% hits, rounded, under 30 unrelated writes a second. In the overloaded
Spring run, writers queued on the hot rows, exhausted the pool, and the open-loop client's 8,000 connections filled a 512 MiB heap.
Raising it to 1 GiB only hid that; it is 512 MiB again, and the starter [bounds the requests in progress](spring-cost.md#overload-filled-the-heap).
A phase's slowest request can belong to the next fault, if it was in flight at its start.

### Findings

| # | Finding | Outcome |
|--:|---|---|
| 1 | Admission took a shard without a majority for overload. The gateways refused 63% of all requests, for the healthy shard too, and still 9% ten seconds after the election. | Fixed by `96a2544`; not seen since |
| 2 | A draining gateway lost 111 and 25 requests. In the second case it closed all idle connections 500 ms after its port, while the client was still taking one per request from a large pool. | Fixed by `4d40698`. It was intermittent, so one pass proves little. |
| 3 | `pulse postgres attach` found no leader of a healthy store, from a cold JVM on starved cores. | It now waits 30 s. `exec` can still log "The store answers again" for a healthy store. |
| 4 | `postgresql.md` says that without the store, reads wait at most 1 s and then go uncached. They took up to 3.5 s, and up to 328 per outage failed. Where the cause was recorded, it was the pool's timeout: waiting requests hold their connections. | **Open**; the docs now state it |
| 5 | Soon after each Spring process starts, it logs that a native JPA query "did network I/O other than a tracked query or call", although the method runs only that query. Later runs are cached. | Fixed: it was the driver's lookup of column types |
| 6 | Without a store, a Spring commit throws `PessimisticLockingFailureException`, which applications commonly retry as a lock conflict. `spring.md` does not name it. | **Open** |
| 7 | When all instances start cold under full load, requests fail for several seconds. The check permits that only in its warm-up. | **Open** |
| 8 | After two failovers, results from before a write hit again for 7 s. A new read of a suspended entry revived its dependents if the bytes were equal, and PostgreSQL keys have no bytes. | Introduced by `5cdf5a0`, fixed by `39dae0f`; never released |

All three applications worked as first written. The docs lacked three things: where a Java application creates its pool, given that store
replicas load it too; that `runQuery` and `runTransaction` throw `SQLException`, which a client sees as 500; and an example of the sidecar's
`get_changes`, barrier and `confirm_barrier` sequence, which is one table cell.

## Third round: suspension, resharding and a longer lease

The check had become too weak. Its pauses lasted 3.5 s, which no longer outlasts a lease of 4 s. And nearly every key was written during each
fault, so few results could resume (R20). It now has 40 keys that are written once in 13 s, pauses of 8 to 34 s, resharding with
crashes, and an upgrade from a release. The review was model-made.

| Commit | Lease | Requests | Faults | Result |
|---|--:|--:|--:|---|
| `a74937b` | 2 s | 1,896,377 | 17 | **Failed**: 11,604 refusals after the warm-up, during mode switches and at a restarted gateway |
| `56a9f4e` | 4 s | 3,747,940 | 27 | **Failed**: 3,865 refusals at a restarted gateway |
| `e747cd8` upgraded to `5bde40d` | 2 and 4 s | 2,529,841 | 10 restarts, 9 faults | Passed; restarts may fail requests in this mode |

The last two had the lease change of `67d5322` applied. All ran on 6 cores. None showed a stale read, a lost or doubled write, an applied refusal or an audit alarm.

- **Open: a cold cluster refuses more than it did.** In the 15 s of the warm-up, `e747cd8` failed 390 requests, and the new code 21,222 and 27,724.
  That is one run against two, not alternated.
- A pause of 5.5 s timed out a write that had started just before it, in a phase that allows no error. The fault after such a phase now begins 1 s later.
- Wrong guess: that a leader's long pause delayed reads for 3.5 s. Those were all at a gateway that was recovering from the previous fault; the other
  took 0.6 s.

## Fourth round: migration in two rounds, groups and initial values

The check gained crashes of a drain's source and destination, frequent pauses, a shard without its disks, routing by partition, large scans,
rows that are created while their initial value is computed, and a PostgreSQL writer that crashes together with the leader. The review was model-made.

| Commit | Check | Requests | Result |
|---|---|--:|---|
| `e747cd8` upgraded to `24496a2` | Java API | 5,386,394 | **Failed**: finding 9 |
| `7adaadd` | Java API | 3,886,723 | Passed |
| `e747cd8` upgraded to `7adaadd` | Java API | 6,414,200 | Passed |
| `ed0260c` | Java API | 4,962,296 | Passed, with finding 11 |
| `0ba1696` | `PostgresTracker`, frequent commits | 220,144 | Passed |
| `26572b3` | Sidecar | 135,766 | Passed |
| `8c433d3` | Spring, `PostgresTracker`, sidecar | 452,614 | Passed |
| `8c433d3` | `PostgresTracker`, frequent commits | 219,374 | **Failed**: finding 10 |
| `0b6aae3` | Spring | 156,037 | Passed |

The Java API ran on a virtual machine with 8 cores, and the others at 0.4 of the load on 3 shared cores. No run showed a stale read, a lost or
doubled write, an applied refusal or an audit alarm.

| # | Finding | Outcome |
|--:|---|---|
| 9 | A replica that resumed after more than 5 s logged a stalled event loop, and once abandoned a function. Both timeouts counted the pause. | Fixed by `a407b0a` |
| 10 | 22 requests failed in the 8 s after the warm-up, by pool timeouts and refused commits. The cores were still saturated: hits took 20 to 30 ms, and writes had only reached 150 of 270 a second. `--load-factor` does not scale those writes. | **Open**; not repeated |
| 11 | After a gateway's pause of 12 s, 7,627 requests got no response. The three other runs lost none. Steps that start a JVM took 1.3 to 2.3 times as long in this run, and the client's 20 s timeout fired up to 5.7 s late, so TLS handshakes on saturated cores are the suspect. | **Open**; a run that passes keeps no logs |
| 12 | A cold cluster now refuses 0 and 107 requests in its warm-up, but serves 55,000 and 38,000 where `e747cd8` serves 95,000. Reads then take up to 0.8 and 1.3 s instead of 0.04 s. | **Open**; not alternated |

Reading found four faults, none of safety. Ejected instances did not count towards R21's limit of one eighth (`1a974f6`). A limited endpoint's earlier
requests blocked the admission queue, and the cost of an endpoint without successes grew without bound (`eac4428`). A core table that could not be mapped prevented the start (`3b1ec6a`).

| Changed test | Verdict |
|---|---|
| The congested endpoint of `AdmissionControllerTest` | The old model completed under 25% of the offered rate, and the test demanded over 33%, so only an unbounded queue passed. The new one also passes with the old mix of congestion sources. |
| `SurvivalCheck` sends no write in two kinds of outage | Looser, for losses that R17 and R21 permit. With the writes, 36,000 seeds pass too. |
| `MemoryCapTest` lost its bursts of 100 and 1,000 clients | Restored; both pass. |
| `DifferentialTest` analyzes its tables | It changes query plans, and no assertion. |
| The check's pauses grew by 2 s | Necessary for them to outlast the longer lease. |

A write whose first attempt is unanswered still gets 504 if its retry returns a recorded failure. A recorded timeout of a function and the unrecorded
refusal of a disabled one have the same status, so 503 would be unsafe without a new field in the reply.
