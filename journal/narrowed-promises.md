# Which narrowed promises are restored

A model reviewer compared the documents of commit 6b072c2a with those of b98583b and 2d9a8184. It found 43 promises that had become narrower, most of them after a failing run, and 19 contradictions between pages.
A weaker promise is no fix, so another model checked each against the documents after this round's fixes, and against the code where those were unclear. It ran nothing for this.

*Open* means that the [known issues](../docs/known-issues.md) must list it. *Kept* means that the narrower promise stays, because it is the price of a safety fix or no fault.

## Safety

| Narrowed promise | Outcome |
|---|---|
| Rows without a stamp are protected from old JSON codecs and update arguments | **Restored,** also for the rollback of a JSON codec. Open for binary codecs, which were never protected. |
| A sidecar notices a reload of its application | **Open, and was not listed.** `trusted_result_lifetime` now bounds it to 5 minutes. |
| A sidecar does not cache a fallback | **Open, and was not listed:** middleware that marks every response defeats it. The same bound applies. |
| Restored disks, an uncounted pause, a sidecar's untracked input and a lagging standby had become "assumptions" | **Open,** and listed as bugs again, each with a test. |
| A framework's configuration, or a change that is undone, had become the user's false declaration | **Open,** and listed again. Common setters are now tracked, and the rest is bounded. |
| One old disk loses no write | **Open** for a replica that resumes with its `/dev/shm`, and listed. Kept otherwise: a start with every peer made a zone's loss an outage. |
| A write waits for an acknowledgement or the lease, never for a witness | Kept. Only a foreign write to `/dev/shm/pulse-*` breaks it, which no ordinary fault does. |
| A role change that is undone between two polls invalidates | **Restored:** each query checks the memberships. The 250 ms after a change in psql are open, and listed. |
| Each instance notices the failover of its own pooler | **Restored,** within a second instead of 250 ms. The requirement is gone. |
| Every instance learns of an audit failure or of `pulse cache off` | **Open,** and listed: up to two minutes in a large cluster. |
| Overrides and audit failures survive a restart without a store | **Open, and was not listed.** |
| Hits end before a tracked commit on a promoted server | **Open,** as part of the lagging standby. |
| No condition on the database's clock | **Open,** and listed, with a test. |
| A restore keeps a misplaced row | Kept. Such rows could be deleted ones, and are exported. |
| Every encoded value is decoded and compared | Kept for plain types, where a scan decides. Custom codecs are now compared too. |
| No process can read other clients' arguments | Kept. With TLS it takes a member's certificate, which can read every row anyway, and HTTP clients no longer need one. |

## Availability and timing

| Narrowed promise | Outcome |
|---|---|
| Calls fail after 2 s without a leader, and wait at most half of their timeout | Kept at 4 s and four fifths. More calls succeed, and more of the others end as 504. |
| A late link suspends only its own results | **Open** in wide outages and with at most 16 shards, and listed. |
| Hits outlast a silent shard by 3.6 s | Partly restored: suspended results hit until their lease ends. That is still the short lease, which is the price of short write waits; `lease.duration: 4s` gives the old figure. |
| A shard is available once all replicas run | Kept: it needs their sync records, without which a rollback loses writes. |
| A cold cluster refuses requests for at most 35 s | **Open,** and listed. |
| Commits wait at most an election and a lease | Kept. The longer wait after a restart keeps a copy of the store from committing. |
| A received request runs to its end | Kept for everything but a read that still waits for admission, and whose client has gone. |
| A leader is not replaced because of its queue | **Restored.** A leader that stays on a slow host is now open, and listed. |
| A DNS name without addresses has no instances | **Open, and was not listed:** its last instances get calls while one is healthy. |
| A draining gateway serves for 1 s | Kept at up to 5 s, within the same total of 25 s. |
| A new instance gets all its calls within 10 s | Partly restored: the tolerated delay doubles every 15 s, so a warm-up ends. A gateway's 90 s are open, and listed. |
| `pulse stop` stops any process | Kept. `--force` does. |

## What is cached or accepted

All nine are kept. Six replace a possible wrong answer or lost field by a miss or a refusal that names its remedy: PostgreSQL's declaration about roles, Spring's mutable state, the allowlist, the rules for changing a row's type,
the refusal of ignored fields, and a sidecar's declared version. Concurrent writes of one handler have no order, except after a batch with an expectation. Wire version 2, other name services and two system properties are gone, and the changelog has their upgrade steps.

## Figures and evidence

| Narrowed claim | Outcome |
|---|---|
| 400,000 requests/s | **Open.** The README says that it is not reached. |
| 52,000 requests/s on one machine | Kept at the lower figure, because the earlier benchmark parsed nothing. |
| Figures for the hot item, racing reads and tens of millions of dependencies | **Open, and was not listed:** the published ones are of earlier builds. |
| The promise check tests every promise, and every known issue has a test | **Open.** A part of the check runs in CI, for P1 to P5. 57 of 123 known issues had no test when this review began. |
| "What clients see" describes the defaults | **Open, and was not listed.** The page now says so. The machine was too busy to measure it again. |
| A single Spring service serves 0.9 times as many requests, and `hotel-reservation` has a goodput | **Open,** and both are listed. |

## Contradictions

| Subject | Resolution |
|---|---|
| Which current records prevent a loss (two contradictions) | Already resolved: the replication page has one table, for three and five replicas. |
| A rollback and the promise about fields | Already resolved for JSON codecs. The binary case is a known issue, and no requirement excuses it. |
| The number of assumptions | The README no longer counts them. The protocol page links to the requirements, and those link to what a sidecar trusts. |
| The longest wait of a write | The README already gives the measured 2.9 s. The changelog's "about 1.2 s" is the wait for one silent process. |
| A zone's loss | The page on zones now states its condition, and that requests can fail. |
| Round trips of 50 ms and the inequality for leases | The inequality stays, with its limits at the defaults: 6 ms at depth 7. The advice refers to it. |
| Upgrades "in any order" | Now any order that the upgrade steps permit. |
| The lease of "What clients see" | The table says which releases and settings it describes. |
| Rows that assumed three replicas | They now speak of a majority. |
| The wait of commits after a restart of the store | At most 5.5 s plus a lease after the stop, of which the restart itself takes 4 s. |
| The supervisor's stop timeout | It is still 25 s, as in `ProcessRunner`. The changelog's step is wrong. |
| Rollbacks without a store after 2 s or 4 s | 4 s for commits, as in the guide. The 2 s are those of reads. |
| A sidecar's version after a restore | It is lost only in a new store. |
| When the partition count is recorded | At the first read or write; the Javadoc was wrong. |
| The criticality of nested calls | The Javadoc now has the rule of the overload page. |
| "Hits are never refused" | Not by admission; the memory limits can. |
| An instance that is cut off from the store | Reads wait there, and get 504 only if their timeout ends first. |
| One Maven version for several releases | This release is 0.4.0. The pages name the three releases of 0.3.0 by commit. |
