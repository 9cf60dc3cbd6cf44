# The lease in the database expired while the pool was exhausted

**Found by** repeating the PostgreSQL tests after CI had failed once in that module: 5 of 10 runs failed on a loaded machine, one for this cause.

**Cause.** A renewal avoids the pool once the poll has waited 0.5 s for it. A renewal that began within that time queued at the pool and held
the renewer's lock for the pool's own timeout, which is 30 s for HikariCP. The 5 s lease expired, and the instance cached nothing meanwhile. No answer was wrong.

**Fix.** The renewer waits at most 2 s for the pool, and the next attempt opens its own connection. Always opening one would cost a new
server process every second.

**Tests.** `StoreLeaseTest.renewsLeaseWhileThePoolIsExhausted`, unchanged, and `waitForAnExhaustedPoolEndsAndLeaksNoConnection`.

The other four were a race in `PinnedSettingsTest`: it compared two session hashes, and the tracker could attach the database between them. It now waits for that first.
