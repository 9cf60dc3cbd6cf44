# An independent check of short leases, witnesses and majority restarts

The 1.1 s lease, the new leader's shorter wait, exit witnesses and restarts with a majority each remove a wait that protected freshness or durability.
A model tester that wrote none of them checked commit 30a8d481 through real processes. No stale read, lost write, duplicate write or applied refusal occurred in 1.44 million requests.

## Method

Clients increment and read counters through a gateway, a middle service, a back service and the store. Eight keys are hot. A value must be at least the greatest one
that was acknowledged or returned before its request started, and at most the number of writes that may have applied. Settings are the defaults, except for small heaps and the C1 compiler.
The load is a few hundred requests a second, on 4 shared cores. The scripts are not in the repository.

The first design was too weak. Its closed-loop clients all blocked on the paused gateway, so almost no write ran while that gateway's results could become stale.
The second design puts TCP proxies in front of the outgoing calls of one gateway and one middle instance. A round fills the caches with 16 keys, stops one proxy's traffic (or neither's),
and injects a fault. It then writes each key through the other gateway, and reads it at the first gateway as soon as the write is acknowledged.
The faults are a kill of an instance, SIGSTOP and then a kill, links that close although their process lives, and a leader's kill, pause, drain or double failover.

## The check can fail

| Deliberate defect | Rounds | Violations |
|---|--:|--:|
| The witness does not wait for callers, and a new leader waits 0.5 s less | 7 | 40, the first after the kill of an instance |
| A new leader waits 1 s less; only the leader fails | 6 | 34 |
| The same; a back instance is killed with the leader | 7 | 120 |

A response holds two values, so it can count twice. The effect of the 0.5 s alone was not isolated, so an error of that size or less might pass.
Three edits of a recorded history (an old value, an applied write marked 503, a raised acknowledgement) were also reported.

## Results

| Run | Requests | Acknowledged writes | Violations |
|---|--:|--:|--:|
| 43 rounds with proxies | 150,060 | 4,723 | 0 |
| 31 rounds mixed with 2d9a8184: its store below new callers, and its callers above mostly new replicas | 115,498 | 3,162 | 0 |
| A mixed cluster whose replicas are upgraded by kills | 17,328 | 671 | 0 |
| Kills and pauses with paused callers | 38,166 | 1,538 | 0 |
| Five replicas: restarts with a bare majority, and old or empty disks | 53,023 | 775 | 0 |
| Five replicas in three zones: a zone's pause, drain and crash | 54,661 | 2,275 | 0 |
| Growth from three to five replicas, the kill of two original ones, and a replacement, through the cluster file | 7,838 | 296 | 0 |

- In the three kills of an instance without a cut or a leader fault, the slowest of 16 writes took 0.02 to 0.09 s. With a caller cut off, it took at most 1.4 s.
- In the mixed cluster, a paused leader of 2d9a8184 together with a cut made some writes exceed their 5 s timeout. They got 504.
- For the disk runs, two replicas were stopped and writes continued on three. Those three were killed, and two of them returned empty, or rolled back together with their sync records
  (to the same run, or to an earlier one). The four running replicas acknowledged nothing for 14 s. When the only current disk returned, no write was missing.
  The two lagging replicas and one current disk alone did serve.
- The zone drain exited with 1 after 120 s and named the gateway, because the test's client ignored `/readyz`. No request failed. A drain behind a correct balancer was not checked.

`testing/promise-check/run.py` ran once on 8 shared cores with six of its faults: 1,002,576 requests, of which 39,617 were writes. **It failed with `failed_request`:** 15,586 requests got 503
in the phase `no fault`, 15 to 23 s after the cold start. The sampled ones said that the instance was overloaded. It reported no other violation, so no refused write was seen to apply.
The run was not repeated, and not compared with 2d9a8184.

## Review of the tests that changed since ca39dc0e

No existing workload changed, and no seed range of the simulator shrank. The deleted tests have replacements, except the one for wire version 2, which went with that version.
The mutant patterns and the rewritten Spring tests were only skimmed.

| Finding | State |
|---|---|
| No test required a positive cross-zone byte share any more. | Restored in `ScaleCommandTest`. |
| `StoreCluster`, `TestSidecar`, Spring's `TestServices` and `LiveClusterTest` pin the lease to 4 s, which they had before. So the PostgreSQL, sidecar and Spring fault tests on them never run the default. | Open. Without the pin, the 38 tests of `StoreFaultTest`, `RegressionCaseTest` and `ReshardTest` passed once. `DefaultLeaseTest`, `RollingUpgradeTest`, `ZoneDrainTest`, `ZoneBenchTest` and the promise check use the default. |
| The simulator's `DEFAULT_LEASE_*` scenarios derive their recovery bounds from 4 s, even if every process has 1.1 s. | Open. Freshness is checked, but the faster recovery is not. |
| `ElectionPolicyTest` tolerates a delayed leader for 30 ticks instead of 100, and `OverloadDetectorTest` a growing queue of 80 ms instead of 500 ms. | Accepted: both rules changed on purpose, and new cases test the new thresholds. |
| The promise check's pause of 3.5 s is no longer shorter than a lease. | Its timing is unchanged, and its description is corrected. Only `frequent pauses` now stays below a lease. |

## Not covered

Partitions between replicas or of a whole zone, an instance that is cut off from the store, the commands `add-replicas`, `replace-replica` and `trust-disk`, crashes during growth,
reboots, clock faults, resharding, finalization, PostgreSQL, Spring, sidecars and gRPC.
