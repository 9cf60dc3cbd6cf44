# Short leases

## Problem

A holder that died or fell silent delayed the writes of its data for the rest of a 4 s lease. With one crash every 10 s, write p99 was 1.6 to 3.8 s on real processes. When a zone paused, a checkout's
three writes waited in turn, and 3.6 to 14 seconds' worth of checkouts were lost. The targets are 1.2 s for a silent process and 0.5 lease frames per request at full size. Killed processes have
[a mechanism of their own](exit-witness.md); only a shorter lease helps when a machine falls silent.

The lease had been [lengthened from 2 to 4 s](keeping-results.md) because hits must outlast a store failover: once a shard's results were suspended, every read computed them again, and that load delayed the
new leader. So the lease could only shrink if a suspension during a failover became cheap.

## Safety argument

No deadline rule changes, and mixed durations were always safe: a grantor waits for the limits that it has sent, and a leader logs the wait that its successor owes. Four things depend on time in a new way.

| Change | Why it is safe |
|---|---|
| A grantor withholds renewals | A lease that is not sent extends nothing. |
| A new leader counts its wait from its predecessors' last successful leadership check, not from its election | Every lease limit is the start of such a check plus the duration. A check and a vote share a member, so the voters' reports bound its age from below. The wait already allows for drift between any two clocks. A member that lost entries may have forgotten a check, so such a leader subtracts nothing. |
| A leader that may have lost entries, and a restarted sidecar, wait at least 4 s | Both guess their predecessor's lease from their own. A predecessor of 2d9a8184 with the same cluster file had 4 s. **Changing only the default would have made both serve stale results during an upgrade.** PostgreSQL keeps the longest lease that any instance has had, and needed no change. |
| `LEASE` announces a shorter duration to a holder of 2d9a8184 | Holders use the duration only to decide when a link is late. |

## Choosing the times

A write waits for at most the duration, plus a tick and its commit, so 1.1 s is the longest that meets 1.2 s. Frames limit the interval: 500 ms cost 0.34 frames per request at 400,000 requests/s, so anything below
350 ms exceeds 0.5. The interval is 400 ms. The link timeout must exceed a renewal by timeout (480 ms), a scan (80 ms) and the drift allowance, or a late link makes the links above it late too. It is 650 ms.

| Cheaper renewals, not built | Why not |
|---|---|
| Renewals inside data frames | A deadline is a minimum over up to seven levels, so no level can wait for data, and most leased links carry a few calls a second. |
| None for idle links | A link is idle exactly when everything above it hits. Links without dependents already end their lease. |
| One renewal per host | There are more pairs of hosts than leased links. |
| A 1 s liveness lease per process from a quorum of monitors, beside 4 s leases on links | It costs frames per process instead of per link, and hits would outlast a failover. But each declared failure needs a marker on every link before any process may renew, and the monitors are a new subsystem whose outage stops all hits. It is the candidate for 10,000 instances. |

## Measurements

`bin/simulate scale`, one seed each, without the checker. "Times only" is 1.1 s, 350 ms and 600 ms in the cluster file of the old code. "Final" adds the changes below and the times above. All three are from the same
base commit, before zone-aware routing. The zone run has `--zones 3 --zone-round-trip 2ms --scale 0.01 --key-share 0.2 --real-time` at 4,000 requests/s, and about 170 checkouts in its window. The others have
`--scale 0.005 --rate-factor 2 --hosts 9 --shards 3 --packet-rate 5000 --key-share 0.25 --real-time`.

| Fault | Figure | 4 s | Times only | Final |
|---|---|--:|--:|--:|
| A zone pauses | Lost checkout-seconds | 3.59 | 1.07 | 0.82 |
| | Write p99 of the whole run, ms | 3,949 | 1,032 | 774 |
| | Read p99 of the whole run, ms | 424 | 1,188 | 1,171 |
| | Calls per request in the worst second | 9.1 | 12.4 | 10.1 |
| A leader's host is slow for 8 s | Failed requests | 453 | 63 | 60 |
| | Lost checkout-seconds | 7.39 | 6.08 | 2.95 |
| | Seconds with a read p50 above 100 ms | 0 | at least 10 | 5 |
| No packet arrives for 3 s | Failed requests | 30 | 24 | 26 |
| A tenth of the hosts pause | Lost checkout-seconds | 3.18 | 1.38 | not run |

"Final" here lacks the earlier start of the successor's wait, which came later.

**Reads pay for it.** With 4 s, hits outlasted a failover, and now the reads that depend on a silent leader's shard wait for about a second. On few shards that is most reads. A shard that has no majority for 4 s
stops its hits after 0.8 s instead of 3.6 s: `brownout-at-peak.yaml` at scale 0.01 refused 6,555 requests with the times alone against 2,643, all outside its scored windows. `lease: {duration: 4s}` restores the old timing.

### With zone-aware routing, the new admission control and witnesses

The simulated `brownout-at-peak.yaml` (up to second 285), `slow-leader`, `paused-hosts`, `network-stall` and `lost-majority` met their error objectives, which score the recovery. The faults themselves were not all cheaper than in the
table above, and the causes were not separated: the slow leader lost 6.2 checkout-seconds with 3 failed requests, and the network stall failed 548 requests. `surge` and `cold-caches` also met theirs. `pullwick-faults.yaml` was not measured.

**`fault-mix` misses its objective with the short lease.** It ran at the small scale above, not at its own scale of 0.1. The two columns have the same code.

| | `lease.duration: 4s` | Default |
|---|--:|--:|
| Failed requests, with a limit of 1% | 0.02% | **2.2%** |
| Lost checkout-seconds: a leader crashes | 0.13 | **3.18** |
| A host pauses | 1.44 | 0.12 |
| A leader's host is slow | 6.54 | 1.60 |
| A shard has no majority for 4 s | 3.10 | 4.08 |

Nearly all failures are refusals during the lost majority, which a 4 s lease almost outlasts. After the leader's crash, results were suspended twice and read p50 stayed above 150 ms for at least 6 s, on hosts with a low packet limit.
Those refusals came from the store's client, and [a longer wait](shard-outage-wait.md) removed them. So the short lease helps when holders fail, and hurts when a busy store does. A lease that a leader lengthens while its own quorum or loop is slow might have both; it must first log the longer wait for its successor.

**What the wait for a shard (R23) gains by itself.** Only its limit differs. The pause has scale 0.005 and 12 hosts, and the crash scale 0.01; both end 6 s after the fault, so their checkout counts are small.

| Longest wait | Pause: lost checkouts of 48 | Seconds with read p50 above 100 ms | Most calls per request | Crash: lost checkouts of 55 | Seconds | Calls |
|---|--:|--:|--:|--:|--:|--:|
| None | 13 | 4 | 14.5 | 15 | 3 | 15.8 |
| 1 s | 13 | 3 | 14.6 | not run | | |
| **2 s** | 3 | 2 | 8.4 | 1 | 2 | 13.5 |
| 3.5 s | 3 | 2 | 8.4 | 1 | 2 | 13.5 |

**Wrong guess: the wait only synchronizes the misses, so a shorter one would be better.** A wait that ends before the new leader has granted the keys gains nothing, because the misses then slow that leader down. A longer one changed nothing here,
and would delay a handler's fallback when a shard stays down.

**Still open.** In another simulated zone crash, one shard's links were late for 2 s and it had an election in the second of those. The waits ended first, read p50 stayed above 0.7 s for 3 s, and 1.4 checkout-seconds were lost. With 4 s leases the same run lost 2.5, but its
read p50 stayed below 50 ms. The probable cause is a new leader whose uncompiled loop could not renew in time; this was not traced. Extending the wait while a new leader is visibly granting keys is the next thing to try.

**Full size.** With `--key-share 0.02`, 2,800 processes and 73,770 leased links, a request took 0.47 `LEASE` and 0.05 `CLOCK` frames at 400,000 requests/s. That is 208,000 frames a second: 0.35 per request at the target of 600,000, but
0.52 at that rate, against 0.34 before. An interval of 420 ms would bring it to about 0.5, and was not tried. Read p99 was 465 ms in that run, where an earlier commit with another key share had 201 ms; no run separates the lease from the other changes.

## Changes besides the times

They were measured together, as the difference between the last two columns.

- **No renewal while a ping is overdue.** A grantor kept renewing a silent holder for 2 to 5 s, so each of a checkout's writes waited a whole lease. Now all writes together wait 1.1 to 1.5 s. A grantor that has no
  write for a holder would not notice it, so one overdue ping or late link makes it ping all holders. Heartbeats from holders would have doubled the frames.
- **Reads wait for a shard (R23).** Waiting for every suspended result needs no frame, but after an instance's failure nothing resumes until someone calls again. A cause per entry is exact, but needs a second counter per result.
  One hop count per link was chosen. It is coarse: while a shard fails over, reads also wait for results that a failed service has suspended. The count keeps a cycle of services from sustaining the announcement.
- **A closed link migrates in 5 s, not in half a lease.** It can no longer finish before the suspension, and a faster schedule only added load.
- **Slow holders lose their grants after 1.3 s if they are fewer than half,** not after 4 s and up to an eighth, because a slow zone is a third.

## What went wrong

- **Holders with other settings counted every short link as late.** A holder scaled its own ratio of timeout to duration, a quarter, to the grantor's duration: 275 ms, which is less than the interval. The simulator's mix of
  1.1 and 4 s showed it as an endless leader search. New holders now allow for the default ratio. Those of 2d9a8184 cannot be changed, hence the shorter announced duration.
- **Two partitions in a row made a holder an outlier,** and cost its results in 3 of 3,000 seeds. Slowness is now measured from answer to answer, and an answer that took longer than a link timeout starts it again.
- **Releases crossed an idle graph at one level per clock sample,** which exceeded the simulator's limit of 16 s in one regression seed. An idle manager now sends them at once.
- **The old lease had hidden other timeouts.** The freeze of a reshard was an eighth of it, and a resent call had two link timeouts. Both keep their former values. The entries of a removed instance still have
  three quarters of a lease to move, which is now 0.8 s; the cost of that was not measured.

## The storefront's fault campaign

One run of `pullwick-peak.yaml` with `pullwick-faults.yaml` at `83943ddc`, with the default codec, on 18 server cores instead of 24 while other tests used the rest of the machine.
None of 1,471,284 replies was stale, and 14 of 16 objectives were met. The longest write before the cache drop took 2,638 ms, which is within the objective of 3,500 but above the aim of 1.2 s; it was not traced.
Both misses follow the drop of every cache, which failed 39% of the reads for 22 s: 30 s later, read p99 was 53 ms (limit 25) and write p99 68 ms (limit 50). An earlier commit on 24 cores failed 26% for 7 s,
and met those two. No run separates the fewer cores from the new admission.
