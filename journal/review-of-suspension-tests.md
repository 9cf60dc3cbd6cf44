# A second reader of the tests that R25 and R26 changed

The author of R25 and R26 rewrote mutants, a rule of `migration.pml` and several tests. A model that wrote none of them compared each with its predecessor, and ran every mutant.

## Mutants

Every line is detected. Most rewrites only follow a new signature. These had lost something:

| Clause | Finding | Action |
|---|---|---|
| R16, dependents gain an edge to the replacement | The code now has two paths, and the mutant covered only that without guards. | The former mutant is back, for guarded replacements. |
| R20, superseded results are suspended | It covered following the edges, but not the scan of R25. | A mutant and a test for the scan. |
| R20, a suspended entry prevents the save | It left with the rule, although the rule still holds for a link without a secondary lease. | A mutant and the former test for that case. |
| R16, a replacement is valid | The new path for suspended replacements has its own check, which had no mutant. | A mutant and a test. |

`!old.isSuspending()` in `canSucceedWhileSuspended` still has no mutant.

## Model and tests

| File | Verdict |
|---|---|
| `migration.pml` | As strict. A revoked dependent now moves if the new entry has no guard, as in `EntryReplacer`. No assertion or weakened variant changed. |
| `SuspensionRaceTest` | **Weakened, and restored.** Eight assertions checked an internal flag in place of a hit, and those for a suspension also passed if the result did not exist. They check `findResult` again, with the secondary limits kept expired. |
| `ManagerRegressionTest` | **Weakened, and repaired.** The late handler's output can now be saved as suspended, and so be granted, but only its own instance was checked. The caller is checked too. |
| `ManagerFailureTest` | **Weakened, and replaced.** It cleared the caller's cache, so it no longer showed that the caller stops hitting before the leaf stops waiting. It now has a lease of 2 s, and checks that order and that the grant timed out. |
| `ShortLeaseTest` | A deliberate change of behavior: a read waits for up to half a link timeout for a late service, where it did not wait. The test pins both ends. |
| `SimulationTest` | **Weakened, and restored** by [a fix](bugs/late-results-after-a-reset.md). It excuses no seed, where 6b072c2a excused one. |
| `SimulationKnownIssuesTest` | Its former seeds 246, 1976 and 8004242 passed before today's fixes, possibly only because their schedules had moved. They and the two later ones must now pass. The class has two other seeds, from the campaign below. The loss in intermittent partitions that 1976 showed was not traced. |

## Older doubts

| Doubt | Result |
|---|---|
| The default lease had fewer seeds. | It has 1,500 and 400, like the others. |
| It never gets a drift of 5%. | A cluster file with that combination is refused, because it needs a link timeout of 700 ms. |
| Narrow outages and lapses never occur in one seed. | Still so in the tests, because combining them would change the regression seeds. A throw-away build with both in every seed passed 5,000 seeds of each scenario with the default lease. |
| Regression seeds may no longer reach their bugs. | True of any seed. Today's four fixes each have a scripted test and a mutant. |
| `ElectionPolicyTest` keeps a leader with a delay of two ticks for 30 ticks, not 100. | A rule replaces that leader after 40 ticks, which the next case pins. Not restored. |
| `keepsLeadershipWhileTheCacheIsInUse`, `severalSlowInstancesAreNotEjected` | Their rules changed. `leaderWithALargeCacheStays` and `moreThanAThirdOfTheInstancesAreNotEjected` check today's bounds. |

## Campaign

With the four fixes, before the projection changed to a link's longest lease, the first 30,000 seeds of each of the six scenarios had no stale read, and none missed the limit of survival. Three missed that of liveness; the two that were replayed also fail without the fixes.

- `faults` 8694 has a suspended result at the limit. Its graph has over 16 levels and leases from 0.5 s, which probably lapse in every round. It was not traced further.
- `long_lease_faults` 20592 is still acknowledging when a drain's 90 ms end, with two steps per slice and a guard for every entry. The same seed of `long_lease_outages` reports the same.
