# Tests that had been loosened

- **Found by:** a model review of the tests' history.
- **`SurvivalCheck`** had gained 2 s per level after a reset, and sent no write during an intermittent partition. Both are undone. In 12,000 seeds each of `outages` and `default_lease_outages`, the write causes no failure, and three seeds miss the time limit.
- **`checkGrantsAgree`** had lost its limit of 16 s. It has it again, besides requiring progress. One seed of 36,000 missed it (1596 of `outages`). After later changes of the protocol, none aimed at it, that seed passes, and none of 104,000 misses the limit; it is now a regression seed.
- **Still open:** the seeds that miss the first limit have no stale read. After a reset, each level waits for R6 on its new link, which safety requires, and for a retry. A longest retry delay of 0.3 s in place of 1.3 s fixed one of two seeds and quadruples the retries in an outage, so it was not kept. Resetting the delay at each `lease_behind` answer fixed two of the three failures in 6,000 seeds, but not seed 121, whose 11 levels still took about 0.5 s each; and seed 1596 then missed the limit for releasing grants. It was not kept either. `SimulationKnownIssuesTest` has seed 121. A model reviewer noted that its exemption in `SimulationTest` also allowed results that never return, and skipped the later checks. It must now pass those, and be at most 3 s late.
- **`ScaleCommandTest`** allowed 60 links at b98583b in place of 36 earlier, since small services have even shares of the ring. The run is deterministic and has 57, exactly the pairs of an instance and a shard that own a common key. The test now computes those pairs and requires equality, so no link is surplus. The old limit was right for the old ring: 36 needs that ring, which `KeyRingTest.sharesOfASmallServiceAreAlmostEqual` rules out, and changing the ring again would move keys in an upgrade. A second model review agreed: the limit was already 60 at b98583b, which has the new ring, and no document gives a figure for these links.
- **`CachingTest`** waited for any hit of a handler with a pool thread, whose first run is no longer saved. With a stopped clock it now requires that exactly the second run is.
- **Row security** (`DerivationTest`, `SchemaMigrationTest`) hits only with `pulse.trust_role_changes`. Those tests now also check default settings: uncached, and the new answer at the next call.
- **`DifferentialTest`** runs again with default settings and its earlier seed and limit: 1,241 hits, where it needs 1,105. Seed 1 has only 1,095, so the optional campaign keeps that option.
- **`newInstanceCachesOtherRowsWhileWriterIsPaused`** had gained a wait and lost its limit of four generations. Both are undone.
- **The promise check's client** no longer reuses a connection after 74 idle seconds, since the gateway closes it at 75. A model reviewer found that as strict as HTTP/1.1 allows.
- **The default lease** has 1,500 and 400 seeds in the build again.
- **The promise check** passed when a request got no response during a fault. It now reports `no_response`, unless the request's own gateway was killed.
- **The seven recovery simulations** ran at full size with unchecked replies. Two were repeated with the check at c001f37, with `--key-share 0.04`: `cold-caches` (38,465,644 replies) and `lost-majority` (15,001,803 of 15,001,902) had no violation and met their objectives. The check of `surge` was stopped after 55 minutes in all, and there was no time for the other four. At the small size of `docs/internals/scale-simulation.md`, all 4.5 million replies were checked at ef387e9, with no violation.
- **`BackupTest.freesMemoryBeforeItAddsRows`** had added the restore marker's bytes to its bound, also for samples without a marker. The bound is the initial size again, and each sample omits only the marker that is stored at that moment. The marker must precede the first deletion, and the row limit exempts it. The test fails without the restore's shrinking pass.
