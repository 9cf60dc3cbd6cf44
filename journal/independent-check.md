# An independent check of the promises

A model-made check, by a model that had written none of the product, its simulator or its checker.

## Method

The benchmark's checker shares the workload language, and its authors' assumptions, with the services that it checks.
[`tools/promise-check`](../tools/promise-check) has its own application, client and analysis. A general linearizability search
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
