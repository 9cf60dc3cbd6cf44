# Restoring tests that had become less strict

An [independent check](zones-and-shared-poll-check.md#review-of-the-tests-that-changed-since-17a16431) listed tests and mutants without an
equally strict replacement. A model that wrote none of them ran their former scenarios against today's code, and reviewed the fault tests that changed since 2d9a8184.

## Admission tests and mutants

| Former test | Result today | Action |
|---|---|---|
| `refusesNothingUntilANewJvmHasCompiledItsCode` | Its constant delay is admitted by design, because no limit lowers it. | It is back with the same two periods of 4 s, against a server at 125% of its capacity. A control whose compilers stay busy must refuse nothing. |
| `keepsItsLimitIfCompilationResumesDuringOverload` | At four times the capacity the limit stays. At 125% it **jumps from 31 to 512**: only a queue of 2,048 ends the warm-up, and shedding does not. | A passing test and an expected failure. Today's limit oscillates, so they allow a factor of 2 instead of equality. Ending the warm-up at the first shedding is one line, but its effect on cold starts was not measured. |
| `admitsLessThanOneRequestAtATime...` from the first request | **All 32,000 requests start**, and at most 10 may. | An expected failure. It conflicts with `refusesNothingWhileNewJvmsAreSlowAtAnyLoad`, which differs mainly in the instance count: without a timely request, an instance cannot tell a queue from a slow cluster. |
| `OverloadDetectorTest` | Its thresholds no longer exist. Growing queues with waits of 80 ms and 1.5 s were shed, and are now served newest first. | `QueuePolicyTest` has seven cases, on both sides of today's 30 ms and 2.5 s. |
| `OverloadTest` with 60 ms per loop iteration | **Nothing is shed** within a minute. | Not restored. That leaf has a delay from its first request and no capacity limit, which is the previous expected failure. The present load has the same assertions. |
| `ShortLeaseTest`'s bound of 3.7 s | Not run with the former 1.7 s. | Kept. It follows the promised wait, which rose from 2 to 4 s. |
| The mutants for one pause and for an idle period | Their clauses are in `FailureDomain`. | Both are back, with a third for counting one pause once. A new case of `FailureDomainTest` detects each. |

Later, both expected failures were [fixed](bugs/overload-mistaken-for-warm-up.md). The two tests of the limit require equality again, now with a run in which the compilers stay idle.
`OverloadTest`'s former load stays out: a leaf with a constant delay and no capacity limit gains nothing from a refusal, and `refusesNothingWhileNewJvmsAreSlowAtAnyLoad` requires that none is made.

## Fault tests and promises since 2d9a8184

The verdicts come from reading the diffs.

| File | Verdict |
|---|---|
| `AdmissionKnownIssuesTest` | **Weakened, and restored.** The cold start had lost its busy compilers, so it no longer reached the warm-up. It still fails with them. `admitsCheapEndpointOnAStarvedHost` moved to the passing tests with the same load. |
| The `KnownIssuesTest` classes of Spring, codecs, PostgreSQL, the sidecar, fallback, replication, the store, leases, cache state, retries and puts | Cases left when their issues were closed. Twenty-seven names no longer occur, and the others remain as tests. Only the names were compared here; [another review](test-review-closed-set.md) read the replacements. |
| `mutants.txt` | **Weakened, and restored** as above. The mutant for wire version 2 left with that version's code; 2d9a8184 speaks version 3. |
| `SimulationTest` | Stricter. The former ranges remain, the 4 s lease as `LONG_LEASE_*`. There are 800 more seeds, and seed 121 must now pass. |
| `SimulationKnownIssuesTest` | Its former seeds 121 and 2016 must now pass. Seed 1397 shows another issue, a result that is lost in intermittent partitions. |
| `Profile`, `Scenario` | The former scenarios keep their leases and drift. The new ones, with the default lease of 1.1 s, never get a drift of 5%; the default bound is 1%. |
| `RecoveryCheck` | Stricter. It also checks survival with links of the older version. |
| `ServiceInstance`, `SimulatedLeaderTerm`, `SimulatedShard`, `ManagerLoop`, `CheckedCoalescer`, `RandomFaultInjector`, `Coverage` | They model more mechanisms, and no bound changed. |
| `RandomFaultTest` | Stricter. It adds five replicas, and the cases with three draw the same random numbers. |
| `ApplicationFaultTest` | Its responses carry the new marker, and it waits for readiness before its fault. No bound changed. |
| `PostgresFaultTest`, `NetworkFaultHandlerTest`, `FaultComparisonTest`, `FaultWindowTest` | Renames, constructor arguments and one more test. |
| The promise check | It has more faults, and its default load, its four workers and its pauses are unchanged. It newly tolerates a 503 for a failed expectation and two logged errors, which only the new faults and writes cause. |
| `docs/guarantees.md` | Two bounds became weaker. Misses on a shard without a majority wait up to 4 s instead of 2 s. The observed 2.2 s and 4 s for PostgreSQL reads and commits without the store were replaced by no number. |
| `benchmarks/workloads` | Files were only added. |

## Calls saved by the storefront

One run of `bin/pulse bench benchmarks/workloads/pullwick-peak.yaml --min-instances 1` on 3e6ea0fc, with 59 processes on 9 cores and the generator on 3, saved **96.6%** of the calls
in its scored minute, at 4,020 requests a second without errors. All 538,719 replies were checked, and none was stale. In the cold first 90 s, up to 51% of the requests of a 5 s period were refused.
