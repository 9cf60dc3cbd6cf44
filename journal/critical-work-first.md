# Critical work passes a backlog of reads

## Problem

On 45 machines, a zone's loss cost [6 to 8 checkout-seconds](holiday-tenth.md), against a target of 2. Frames carried the criticality, but it only decided what to refuse. An [earlier attempt](overdue-requests.md) tried to keep the backlog small by admission.

## Method

A temporary trace gave each checkout an id, and logged every handler and call beneath it. A script followed the call that ended last at each level, and summed the waits by kind.

- **Real processes.** The storefront, merged by depth into seven services, ran as 36 JVMs in three zones on nine quiet cores, with three shards. It had 12 shops, 20,000 products and 25 checkouts a second.
  It was offered 6,500 requests/s, slightly more than three zones could serve, and one zone paused for 20 s. The survivors then refused 40 to 60% of the requests.
- **Simulation.** The command of [overdue-requests.md](overdue-requests.md#reproduction). Its loop runs a whole backlog in one iteration, so it shows the manager's queues and the network, but not the order of handlers.

## Where a late checkout waited

The mean of the checkouts that began 6 to 7 s after the pause, in ms, with one run of each. The parts overlap where calls are parallel.

| Wait | Before (99afa1ce) | After (5b18d55b with f1df9192) |
|---|--:|--:|
| Its slices, for the event loop | 1,054 | 19 |
| Its calls, in the loop's queue of ordinary tasks | 374 | Below 15 |
| Its handlers' completion, in the same queue, and their own time | 166 | 21 |
| For workers | 22 | Below 15 |
| Between processes, including the wait for a poll and a flush | 463 | 312 |
| Writes at the store | 432 | 421 |
| **The whole checkout** | **2,467** | **644** |
| Checkouts of the pause that a gateway answered after more than 2 s, of about 520 | 128 | 22 |

The second run lost 0.81 checkout-seconds, nearly all in the first two seconds. The first exceeded its time limit during the check and left no report; its trace implies about 5.
The reads' latency and refusals were no worse, and the servers' CPU time was about the same, at 8.3 cores before the pause in both. The changes of this table were not measured apart.

## Changes

| Queue | Cause | Change |
|---|---|---|
| Slices, on the loop and on workers | Arrival order | One `RankedQueue` for both. Strict priority would starve reads under an overload of writes, so a rank yields one turn in 17, as in admission. |
| The loop's ordinary tasks | An iteration gave slices 20 ms and tasks 1 ms, but every slice creates tasks, so these had a backlog of their own. | Tasks run after each slice. Their queue then stays short and needs no order. |
| Coalesced reads | A critical read waited for a running read of rank 0, for up to 1.6 s, and then shared a run with the rank of its first read. | It starts the next run at once, and leads it. R11 already allowed that run to start at any time. Raising the running one's rank would need a new frame at every level beneath it. |
| Shedding inside the cluster | At a standing delay of 400 ms it refused a checkout's calls: 13 in this run. | It spares a rank that has no backlog of its own. |
| Re-runs of an early cutoff | They had rank 0, although a write waits for them. | They have the rank of writes. |
| The manager's `WorkQueue` | Tasks took turns, but a turn is a whole slice, and a failover adds thousands of suspensions and releases. | Invalidations have a queue and steps of their own. What must follow them was already ordered by `TaskSequence`. |

No frame changes its position on a link.

### Invalidations, in the simulation

Each cell is one run, on the same build with and without the separate queue.

| Fault, seed | Longest wait of an invalidation at one holder, ms | Lost checkout-seconds |
|---|--:|--:|
| Crash, 2 | 1,348 to 266 | 7.32 to 6.07 |
| Crash, 3 | 282 to 105 | 3.30 to **4.59** |
| Pause, the default | | 1.56 to 1.34 |
| Crash, the default; other changes entered between these two | 1,763 to 52 | 2.91 to 1.33 |

The wait is gone, but the lost checkouts are within this scenario's noise. In seeds 2 and 3 some hosts stay saturated by packets, with queues of 100 to 250 ms. A barrier then takes up to a lease and a commit up to 400 ms, whatever the order inside the processes.
**Those two seeds miss the target.** Only less traffic on those hosts can help.

## The generator's send delay

[Four faults in one run](zone-faults-measured.md#four-faults-in-one-run) showed a send delay p99 of 2.5 s, against 32 ms before the new limiter. That limiter lets a request wait for 2.5 to 4 s where the old one refused it after 1 s,
and each waiting request holds a connection. The generator's 18,000 connections were 1.4 s of that run's traffic. Once a gateway's share was in use, checkouts waited in the generator behind every earlier read.

Requests now wait there by criticality. One run of the cluster above had the same ratio of connections to traffic, and gave a random half of the checkouts the old order. A zone was slow for 15 s, and another crashed 20 s later.

| Checkouts around the slow zone | Count | Waited over 200 ms for a connection | Longest wait |
|---|--:|--:|--:|
| In arrival order | 497 | 23 | 1,515 ms |
| By criticality | 535 | 0 | 84 ms |

The slow zone lost 1.50 checkout-seconds, and the crash none, although 30 to 50% of all requests were refused. The send delay p99 of all requests was still 983 ms: reads wait as before.
**This changes the harness, not the product.** A real load balancer needs enough connections, or such a queue of its own.

The other finding there, a crash that lost 4 checkout-seconds instead of 1.1, was not reproduced. This run's crash filled no pool, and three runs of the whole storefront at 60% of its searched goodput lost 0 to 0.13 before any of these changes.
That earlier rate was about 88% of the goodput, so the survivors were overloaded, and both queues probably contributed.

## What failed

- **Letting critical reads skip the wait for a shard's outage (R23).** That wait was up to 1.4 s of a checkout. Without it, they waited as long at the store: 2.91 against 3.53 and 1.29 against 1.33 lost checkout-seconds. It was not kept.
- **Wrong guess: the workers' queues matter.** They were at most 35 ms, because on saturated cores slices stay on the loop. They are ordered anyway, for expensive handlers.
- **Wrong guess: ordering the slices suffices.** The two queues of tasks were a fifth of the wait, and no metric shows them.
- A shorter iteration would cut the 312 ms between processes. It was not tried, because long iterations are what batches packets on a saturated host.

## What the protocol simulator found

Any change of order gives each seed another history. With invalidations first, two seeds of the tests met the known issue that results return one level at a time after a reset of many links.
Each level waited for a retry of up to 1.3 s, so that delay is now at most 320 ms; `ResendWindow` still limits failures to four a second. The table has 4,000 seeds of `outages` and 2,000 of `default_lease_outages`.

| Code | Late after a reset | Lost after an intermittent partition |
|---|--:|--:|
| Before invalidations went first | 5 | 2 |
| Invalidations first | 7 | 4 |
| And the shorter retry delay | 0 | 6 |

The second failure is older: 25,000 seeds of `long_lease_outages` had 15 failures of both kinds before. These counts are too small to show whether it became more frequent, and its cause was not traced. No seed had a stale read.

### An announcement that outlived its outage

With ranked reads in `long_lease_outages`, seed 149 of 5,000 failed the liveness check at b68f3ab2. At first, ranks were then limited to the scenarios with the default lease, which hid the failure. Every scenario has them now.

The first guess was a `SHARD_OUTAGE` that circles in a cycle of idle services. The cycle only spread it. A holder had ended its lease (R19) during an outage, and a grantor sends no update on a link without a lease.
Twelve seconds later, a read restarted the lease, the holder announced the old outage to its callers, and the read waited under R23. The grantor now answers `END_LEASE` with the end of its announcement.
The holder cannot simply forget it, because an announcement may cross `END_LEASE`, and the two ends would then disagree for good. R23 affects only cost, so no safety argument changes.

Seed 149 passes at b68f3ab2 with this fix, but its history differs, so `FailoverLapseTest` has the case as a script. With ranks, 30,000 seeds of `long_lease_outages` had no liveness failure, before or after the fix.
They lost a result after an intermittent partition 11 times before it and 9 times after it, and that issue's test moved from seed 1397 of `outages` to seed 1976.

**One seed of the build's range now fails the survival check:** in seed 246, a result returns under a second too late after a reset. No lease ends in that phase, so the fix only changed which outage the seed draws.
The store has a lease of 1 s, and three holders above it have 4 s. A suspension lets each holder's lease limit advance to its own lease, and R6 then makes it wait about 3 s for the new link's deadline, one level after the other.
That needs mixed leases, and has no small fix. It is an expected failure, and the range still requires every other check of that seed.
