# Checking upgrades, row stamps, sync records and deployments from outside

## Method

A model tester that wrote none of the code ran `pulse run` processes under load, and checked every reply. Reads passed a diamond of three services. Each field of each row was
a counter, so a read had exact bounds: at least the highest value that was returned before it began, and at most the number of increments that were sent and not refused.
Two types of one table wrote the same rows, as plain records, records with a map, and custom codecs with and without a higher version. After a restore, each row had to lie
within its bounds at the time of the backup.

As a control, two custom codecs on commit 2d9a8184 gave 1,075 violations in 6 s.

## Results

| Scenario | Reads | Hits | Acknowledged writes | Violations |
|---|--:|--:|--:|--:|
| Upgrade with crashes and pauses, a mixed reshard and restore, rollbacks, an interrupted finalization, returning old processes | 102,149 | 85% | 4,349 | 0 |
| Two row types through failovers, snapshot transfers, two reshards and a restore | 55,503 | 85% | 2,410 | 0 |
| Old disks; missing, damaged and unwritable sync records; accepted losses; a read-only cluster file | 35,680 | 84% | 1,422 | 0 |
| Two deployments with crossed names, paused stores and proxies | 93,814 | 88% | 4,199 | 0 |
| The same, with staging on a copy of production's disks | 114,562 | 88% | 5,216 | 51,568 |
| Its failing phases after the repair | 22,091 | 89% | 1,007 | 0 |
| Cache overrides through outages, restarts, a reshard and a restore | 23,103 | 35% | 1,656 | 0 |
| Turning TLS on, with a crash and pauses; no request failed | 118,195 | 87% | 5,449 | 0 |
| Data of the four releases, and backups of the three that have them | 36,748 | 85% | 1,993 | 0 |

The load found [one bug](bugs/identity-mixes-two-deployments.md). It missed [another](bugs/delayed-unstamped-put-erases-row.md), which needs a write to be delayed across
the finalization. Reading the write path for inputs that skip the check found that one.

One alarm was the test's mistake. It expected an instance of another service to save a `pulse cache` command during an outage, but only the target's instances receive it.
A recipient that survived did save it.

## Limits of the check

- Up to 40 JVMs shared four cores, at about 300 requests a second per cluster, so rare races had few chances.
- A `compareAndSet` that is refused for its type ends as 504, because its failed first attempt counts as a possible effect. That loosens the upper bounds of those rows.
- `testing/promise-check/run.py` ran five faults at a tenth of its reads. It reported no wrong value, but failed: in its first 100 s, while three other clusters shared the cores,
  thousands of requests were refused or got no response. It was not repeated on idle cores.
- Not covered: turning TLS off, `dns` membership, power loss, packet loss, audit failures, upgrades through `pulse up`, and update functions that differ between replicas.
