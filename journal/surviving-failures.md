# Results that survive a failure

## Problem

A failure changes no row, yet R9 revoked everything derived from a late or closed link. A page reads dozens of rows, so one store
leader's crash emptied most top-level caches: 2 million results and 108,000 failed requests on 45 machines. Writes then waited for a
whole lease (2.7 s with the election).

## Options for a store leader

About 500,000 keys have to move within the second that the old lease leaves. Only the last option was built; the costs of the
others are estimates.

| Option | Leader's cost per key | Verdict |
|---|---|---|
| Read every key again and compare the bytes | A request, a row lookup or an initial value, and a body: about 4 µs | 2 s. It also cannot cover PostgreSQL keys, which have no content. |
| Followers mirror the grant table | None at a failover | Every grant would be replicated all the time. |
| One wildcard grant per link | None | Each write would go to every client of the shard: 900 frames at full size. |
| Grants by key hash, without result records | About 0.06 µs | A hash match cannot be probed, so early cutoff is lost, and eviction needs a second path. |
| The holder names its keys and a log position; the leader grants those unchanged since (R17) | A hash lookup, a result and a grant | Chosen. Afterwards they are ordinary grants. |

The position is not a log index. A restored store repeats indexes and terms, so a term has a random id, and the position counts changed
keys within it. The history is a bounded map from key hash to last change, which every replica keeps.

A deploy of the replicas can change an initial value without any write. The first version would have preserved the old one for good.
A term now logs a hash of the application, and another hash ends the history.

## What the simulation missed

The simulation charges nothing for the manager's work, and showed no error. On a quiet 32-core machine at 16,000 requests/s (`5d8aef6`), the
crash still failed 6.8% of the next 10 s and the pause 9.1%, while the instance crash and the deploy met every objective. A new leader's JVM
has never run the leader's code, and it reclaimed one batch of 512 keys per loop iteration, between 5 ms slices of reads.

`leader-failover.yaml` isolates this: 400,000 cached rows on one shard. One run each, on a busy shared machine:

| Change | Leader's time per key | Crash: slowest write, results revoked | Pause: the same | Errors |
|---|--:|--:|--:|--:|
| One batch per iteration | not measured | 2.6 s, 45,000 | 2.1 s, 34,000 | 13.4% |
| 16 batches per iteration, 32 in flight | 2.1 µs | 1.25 s, 1,400 | 2.2 s, 108,000 | 1.5% |
| Grants at once, their results later | 1.2 µs | 0.95 s, 1,400 | 1.6 s, 41,000 | 0 |

The estimate had been 0.5 µs. The last row is the hash option above with its two drawbacks removed: the exact key is kept until a barrier or the
background task creates the result. After a pause, reclaiming was 85% complete when R9's margin ended it, so that margin is now smaller while a
leader is answering.

## Ending the successor's wait

The first idea was to log each client incarnation, and to have it promise to reject earlier terms. That needs term comparisons at every
client, and a client can open a new link to the deposed leader after its promise. Logging each *link* is simpler: a deposed leader cannot
commit a new one, and the promise becomes "this link is closed and nothing depends on it" (R18). The same frame frees the grants of a
reset link at a service, whose writes used to wait for a lease. The price is one commit before a link's first read.

Two faults were found on the way. Reads that waited for that commit were evaluated in one burst, past the leader's time slices; they now
enter the read queue after it. And the first clock sample of a link waits at a follower during the election, which made the new lease
shorter than the old, so reclaiming waited for the next round: write p99 was 684 ms in the simulated crash below.

A planned handover used to revoke everything so that the successor need not wait. It is now an ordinary change of leader.

## Services

There is no position for a service, so its calls are sent again and compared (R16). Three details took the most thought.

- **Old guards.** A result that consumed a guarded response has an edge to the guard, or names a local guard that has. Revoking those
  would undo the migration. Releasing the guard right after its responses is unsafe: a result that is still being revoked may wait only
  through the local guard, and a write reaches only the guard. The guard is therefore held until every other entry of the link is freed.
- **A late link used to keep its entries** and lose only their dependents. With guards detached, that had the same hole, so it releases
  them. This removed a mode, and a clause of early cutoff.
- **Pacing.** Every caller resends at once, to instances that have just taken over the failed one's requests, and none knows how many
  others there are. A fixed window is right for 2 callers or for 400, so the window follows latency.

An independent review of the code found two stale results that 100,000 seeds had not. An idle link that ended its lease detached its guards without the
fence of a revocation, so a result saved meanwhile lost its edge. And a position beyond the end of its term, which a holder can present after
all replicas were started from older copies, hid later writes. Both have tests and mutants.

## Figures

`bin/simulate scale`, `pullwick-peak.yaml` at 16,000 requests/s with a round trip of 0.2 ms, commit `c6c7ef0`. Each row is the worst second.

| Fault | Errors | Handler runs per request | Results revoked |
|---|--:|--:|--:|
| None | 0 | 2.2 | 12,000 |
| Leader crash | 0 | 2.3 | 30,000 |
| Leader pause | 0 | 2.5 | 58,000 |
| Crash of one of two `product_info` instances | 0 | 3.4 | 13,000 |
| Drain of one of two instances of three services at once | 0 | 5.8, for 4 s | 73,000 |

A drain moves entries whose dependents will never be read again, because a holder cannot see the hits above it.

### On real processes

The simulation was too kind: it has no compiler. With `failover-at-peak.yaml` at 16,000 requests/s on 32 quiet cores (one run each), `5d8aef6` met 9 of 16
objectives and failed 6.8% and 9.1% of the requests after a leader's crash and pause. `946e42d` met 14 and failed none; the log between the two commits has the
changes. What remains is the first second of the new leader, whose JVM has only ever run the follower's code.

Of a million simulator seeds at `946e42d`, one (918400) exceeded the liveness bound. A handover waited a lease for cut-off holders, and its successor
waited another for links that were not retired. The bound was first raised from 4 to 5 s, on the wrong guess that the old leader kept those links registered.
In fact a holder looked for the leader only once, so it never sent `RETIRE` if that attempt failed. The search now repeats, and the bound is 4 s again.
[Keeping results](keeping-results.md) removed the one-second limit of a migration.

### Reclaiming after lost writes

A position says that nothing has changed since a lease. It does not say that the store still has a write whose value was granted after that
lease, so a paused holder reclaimed a write that old disks lacked, and served it.

| Option | Outcome |
|---|---|
| Distrust the history that a replica replays from its disk | A lagging follower that never restarted has the same gap, and a rolling restart would drop every result |
| End the history when the operator deletes `incomplete` | Three old disks need no such step |
| Send a value hash, or the position of each grant | Costs every reclaim or read, and misses a lost PostgreSQL block, whose key has no value |
| End it whenever two members recover at once | Chosen: an entry is on two disks, so nothing is lost otherwise. The members agree on a new recovery epoch, which the leader adds to its value version. The price is that results do not survive a restart of two replicas with current disks |

The value version hashed only `application.classpath`, and missed `lib/applications` and a manifest's `Class-Path`. It now follows the class loader.

### The first release, for comparison

`bin/pulse bench benchmarks/workloads/pullwick-peak.yaml benchmarks/workloads/pullwick-faults.yaml --server-cores 18`, one run at 4,000 requests/s,
with another benchmark on 12 of the other cores. All 1,494,182 replies were checked, with no violation.

| Fault | Failed requests |
|---|--:|
| Crash, partition and 800 ms delay of an inner instance; rolling restart of two services | 0 |
| Pause of a gateway | 802 timeouts |
| Crash of a store leader | about 10,100 refusals, nearly all within 5 s |
| Every cache dropped | about 12,900 refusals, within 10 s |

It met 14 of 16 objectives. Errors during the first five faults were 2.1% against a limit of 0.5%, and read p99 after the leader's
crash was 52 ms against 50. A new leader knows no grants, so everything derived from its shard is computed again.

`bin/pulse bench benchmarks/workloads/fault-campaign.yaml --shards 2`, on 17 processes, with these options:

| Options | Commit | Faults injected | Replies checked | Errors | Violations |
|---|---|--:|--:|--:|--:|
| `--random-faults 220 --duration 880` | `23b2967` | 220 | 11,523,682 | 0.65% | 0 |
| `--random-faults 400 --duration 600 --fault-seed 2 --rate-factor 0.4` | just before `45125d7` | 400 | 2,810,198 | 10.3% | 0 |
| `--random-faults 220 --duration 880 --fault-seed 3` | `bf8f55f` | 220 | 11,575,778 | 0.23% | 0 |
| `--random-faults 120 --duration 500 --fault-seed 904` | `5edc26e` | 120 | 6,493,666 | 0.02% | 0 |
| `--random-faults 120 --duration 500 --fault-seed 905` | `5edc26e` | 120 | 6,486,743 | 0.11% | 0 |
| `--random-faults 80 --duration 380 --fault-seed 77` | `6f0cf77` | 80 | 4,861,116 | 0.43% | 0 |

One fault at a time on the same workload, at 4,000 requests/s with one shard and no client retries:

| Fault | Failed requests | Slowest read | Slowest write |
|---|--:|--:|--:|
| Crash of an inner instance | 0 | 0.10 s | 1.73 s |
| Partition of an inner instance | 0 | 0.50 s | 2.07 s |
| 800 ms delay of an inner instance | 0 | 0.46 s | 1.81 s |
| Pause of one of three gateways | 1,377 (sent to it before its health check failed) | 0.37 s | 2.08 s |
| Crash of the store leader | 0 | 0.76 s | 2.23 s |
| Partition of the store leader | 0 | 1.14 s | 3.39 s |
| All caches dropped | 0 | 0.16 s | 0.17 s |

## Not built: leases from a coordinator

If every process held one lease from a membership service, as in FaRM, links would need none, and a failure would be announced
instead of timed out. Lease traffic would be linear in processes. It was rejected on paper. An announcement is complete only when every
process has freed what it derived, and those reports wait for each other in a cycle when two processes fail; breaking that needs a second
kind of acknowledgement. One slow process anywhere would delay every write that is blocked, and the coordinator's outage would stop all hits.
