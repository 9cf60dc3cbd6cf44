# Verifying results that outlast their lease

## Problem

Until R20, a response that had stopped being servable for a late link was revoked, and stayed so. Now it can be stale for many seconds
and then be served again. The simulator's faults lasted at most two leases and rarely began on full caches, and its checks could not tell
a result that survived from one that was computed again. The models, the checks and the review here are model-made, separately from
the implementation.

## The simulator

A second scenario was added, so that the first keeps its distribution of short faults. Its survival check fills every cache, injects one
outage, sends no read, and requires every result whose rows were not written.

| Code | Of 3,000 seeds, failed |
|---|--:|
| Revocation for a late link (`e747cd8`) | 918 |
| Leases lapse for a late store link (`55f77c6`) | 410 |
| `SUSPEND` and `RESUME`, first version | 1 |

Only the half of the seeds with ample budgets runs that check. The first 20 failures of each run were read, and all were lost results.
In the last one, a stall outlasted the retention time of a 0.5 s lease, then 7.5 s, and a resent call got a fallback for a caught error.

## The stale read that all of this missed

The promise check on real processes found stale PostgreSQL reads in `5cdf5a0`, after the review, Spin and over 200,000 seeds had found no stale
value. A response that displaced a suspended entry replaced it if the bytes were equal (R16). A PostgreSQL key has no content, so a read
after a write revived every old dependent. Both models and the simulator assumed that a write changes a key's bytes, and the review took over
that assumption. `39dae0f` no longer replaces keys by content.

A fifth of the seeds now have keys without content, whose handlers read the row elsewhere. That alone exposed the fault in 0 of 400 seeds: a read must
pass the `RECLAIM` of its key. With a backlog of reclaims, resets during partitions and a read of every call after each outage, it is 14 of 4,000.
`migration.pml` now has such keys too (`-DNO_CONTENT`), and finds the stale read when they may be replaced.

## Other findings

- **`RESUME` follows the earlier `SUSPEND` of other grants too.** A late link's guards stay active, so a caller can hold a stale guard under a
  lease. When the link recovers, the guard is invalidated or suspended by its grantor, and the page resumes. The rule named only
  `INVALIDATE`. Spin found the other case after 4.4 million states; the code already sent the frames in that order.
- **A one-way fault kept writes waiting.** Once holders stopped closing silent links, a holder that received nothing went on sending
  clock samples, so its grantor went on renewing for 30 s. Found by review; R21 ends it.
- **A callee that is short of memory was called for 30 s.** It evicts the input before each save, so every resent call came back
  `INVALIDATED`, which counted as transient (4 of 50,000 seeds). The sixth such answer now ends the attempts. The first
  fix counted all attempts, and lost results that had only waited for a lease (3 of 4,000 seeds, once partitions could include a reset).
- **After a reset of many links, results return one level at a time.** Each level waits for R6 on its new link, and for a retry of up to 1.3 s. With mixed
  leases, 2 of 14,000 seeds were still migrating after the 6 s that suffice for open links. This is not fixed; that outage is allowed 2 s per level.
- **One pause could cost a gateway its cache.** R21 takes the grants of a holder that stays slow, which 1 of 30,000 seeds reported as a lost result under
  intermittent partitions. That loss is intended, so the survival check sends no write in that outage. But slowness counted from the ping, so a single
  pause of 4 s also qualified. It now counts from the first slow answer.
- **An audit could raise a false alarm** if a row changed and changed back during a lapse. Found by reasoning; without the fix, 4 of 400 seeds
  now violate the audit invariant.
- **No epoch per record is needed.** Deadlines never decrease, so a response without guards was servable when its stamp was read. With
  guards, reading all stamps twice is not enough, and one counter of resumptions per table is (`hit.pml`).
- **Suspension permits nothing early.** Replacing a suspended entry without R6, or retiring a link because all its entries are suspended,
  yields a stale value: the caller may not have received `SUSPEND` yet.

## Four failing seeds at `ad580aa`

None has a stale read. Each cause was confirmed in a replay that logged the internal state named here. No bound or check was changed.

**A lease request was lost permanently (`faults` 545269, fixed).** A holder sent one `CLOCK` sample to request a lease, and nothing more in
`AWAITING_LEASE`. The origin had marked the link as silent, so it had to register it again first, and was paused for 2.9 s before that
completed. It then ended the silence and, 19 µs later, before sending a lease, marked the link as silent again, because the sample was now
too old. Each end waited for the other, and every read on the link was answered unsaved. The holder now repeats the sample every
`clock_interval`, which is safe by R5. That also applies to links to store followers, until they close as idle. Sending it only in requests would add no frame,
but the runtime avoids late links. The fix changes the seed's schedule before the fault, so the seed alone proves little. A variant that
repeats after 7.2 s keeps the schedule, and gets the lease within 1 ms. `SilentLinkTest` checks the repetition. It was not reproduced on real processes.

**A read waits for a renewal at a height that lapses in every round (`faults` 497699 and `outages` 51679, fixed).** Both have mixed leases and clock drift
of 1%. The reads enter `RenewalWaiters` (R8) at heights 10 and 11, and at height 16. The last renewal of those heights was too short to last
until the next, but a full one had occurred 1.2 s and 4.0 s earlier. Since `55f77c6`, reads stop waiting only after a retention time without
a full renewal. Each wait is still limited by `link_timeout`. Not waiting after several short renewals would have hidden the lapses, and a delay further down looks the same. Their cause
was R13: a manager with a long lease passed on a short one only when that doubled it, so each level could halve what remained. Near a lapse, a gain of a quarter now suffices.
With equal settings and no fault this sends no extra frame. The change alters both seeds' schedules, so `MixedLeaseTest` scripts twelve levels, and fails without it.

**A kept entry cannot migrate between service links (`outages` 417856, fixed).** A result survived two writes by early cutoff (R14), so its only input was
a kept entry, which is invalid. When that link was reset, `CallResender` skipped the entry, and the end of the migration revoked the result
with `LINK_LOST`. The first idea was to re-run its dependents on the resent response. That is unnecessary: `KEEP` has already shown that they hold for the
probed content, so a kept entry now stores that digest and is replaced like a valid one. Spin finds a stale value if the bytes are not compared, or if the entry is still probed. If the last
probe's write was aborted, the digest differed and the result was still revoked; `outages` 41419 showed that, one of 100,000 seeds ([fixed later](bugs/aborted-probe-loses-result.md)).

## The default lease

The scenarios with 4 s leases first failed in 66 of 5,000 seeds, all because a call still missed after nine retries of 230 ms. R6 refuses saves over a new link until its
deadline reaches the manager's lease limit, which never decreases. With a shorter lease below, or 5% drift over ten levels, that takes up to one lease. Nine retries are one lease of 2 s,
so the bound is now written as one lease, and is unchanged for the older scenarios. The same delay applies while a rolling upgrade changes the lease from 2 to 4 s.

Two more seeds then failed the survival check. In `default_lease_outages` 8694 the result had survived, but its instance had been idle when the check disabled idle timeouts, and ended its
leases later; a new timeout now ends that state. `outages` 28938 was a fault of R21: an idle link is not pinged, so one slow answer before the idle period cost the holder its grants afterwards.

`default_lease_outages` 71456, 106792 and 119872 exceeded the dependency budget by up to 23 bytes at `7adaadd`. A save left room for one edge per new guard, but the guard of a guarded entry has up to five.

## Keeping the searches small

Lapsing leases needed only one new step, `RETIRE` after the last deadline, because the models have no timers. Suspension was expensive:

| Version | Chain, no fault | Chain, early cutoff with 3 values |
|---|--:|--:|
| A link is suspended, and each result resumes, at any step | 423,517 | unfinished at 3.1 million |
| Flags on entries, as implemented | 487,973 | not run |
| The same without evictions | 422,771 | unfinished at 2.7 million |
| A link is suspended only in the step in which a lease limit passes it | 35,985 | 629,597 |

The wrong guess was that evictions multiplied the states. It was the queues of `SUSPEND` and `RESUME` frames under expired leases. Such a pair
only disables steps in between; that argument is reasoned, not machine-checked. Two weakened variants that failed before this reduction
no longer do (resuming outside R5's minimum, and a `RESUME` that clears both flags), so they exist only as mutants of the code.

## What random schedules miss

| Clause removed | Of 400 outage seeds, failed |
|---|--:|
| A hit checks suspension | 157 |
| A link resumes only in R5's minimum | 67 |
| Each cause has its own flag | 35 |
| A link resumes only under R6 | 8 |
| Kept entries are suspended | 4 |
| A suspended result gets no grant | 0 |
| `SUSPEND` and `RESUME` are applied in order | 0 |
| A reclaim passes R6 | 0 |
| A silent link stays registered during its lease, and is registered again before the next | 0 |

Clean seeds say little about the last four, so `SuspensionRaceTest`, `SilenceRaceTest` and `SilentLinkTest` script them.

## The longest campaign

At commit `33e22a4`, none of the first 60,000 seeds of any scenario had a stale read. 27 of `outages` and 4 of `default_lease_outages` missed the time limit of survival.

## Checks that were wrong

- **Seed 918400** had exceeded the 4 s for recovery, and the bound had been raised. The cause on record, a leader that keeps the links it has
  waited out, was not in the trace. Each holder looked for the successor once, less than a millisecond before it led, and never again. The search
  is now repeated and the bound is 4 s. Any new frame changes what a seed generates, so `HandoverRecoveryTest` scripts the schedule; it fails
  with a single search.
- **The leak check** gave a cascade of releases 16 s, at a second per level, but a release can wait 2 s. One graph of 12,000 was still
  releasing. The check now fails as soon as the number of grants has not fallen for 2.25 s.
- **The survival check** failed once in 50,000 seeds on an instance whose leases had ended as idle just before. It now restarts them.
- **Lincheck** passed without the counter of resumptions while the entry was suspended in the scenario's initial part, on the class of the other
  scenarios. It never switched threads between the two stamps; the cause was not found. With a class whose constructor suspends the entry, it finds the
  race in seconds. Only the mutant showed that the first test checked nothing.
