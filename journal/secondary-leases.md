# Serving suspended results under a second lease

## Problem

A suspension kept a late link from stopping unrelated hits, but it stopped all hits of the dependents, even while the link's lease was still valid. It began 260 ms before the lapse, and lasted at least until the link had been on time for 650 ms.

On 45 machines, that fed itself. During a zone's pause, one saturated `product_card` had 4 to 27 late links at a time, and about 200,000 results, nearly all of its cache, were suspended for 30 s. Each request then missed and was not saved, which kept the instance saturated.

For store leaders the product had chosen the other evil. A slow leader's link rejoined R5's minimum with any unexpired lease, even without an entry, and made every result in the cluster lapse. In the simulation, one slow new leader raised the read p50 to 3.3 s.

## Design

R26 gives each height a second deadline, from whose minimum no link with a suspended entry is left out. `SUSPEND` now moves a grant to that deadline. So the same walk and frames serve as before, and a `LEASE` grows by a byte per height while nothing is late.

The second lease is the protocol without suspension, which is its safety argument. Four places needed more:

- **New results.** If suspended entries could not be consumed, a leader that stays slow would leave its dependents uncached. So results and grants can be suspended from their start. That needs R6 against the secondary limit, and a flag in the response, because a hit takes no lock and could fall between two frames.
- **Exits (R24)** count a suspension as an acknowledgement, which it no longer is. A fence therefore cancels the secondary deadlines, the only case in which one falls. R6 uses the greatest limit that was ever set, because a caller may still be behind the fence.
- **Moving keys to a late leader** must also cover the old link's deadline, since a caller may not have seen the suspension.
- **Old peers** get neither deadlines nor suspended grants, and treat a suspension as before. Nothing is stored, so the link's wire version decides, and a rollback needs no step.

`withServiceTime` copied a response without the new flag, which would have served stale results on real links only. It was found by reading every constructor call, and has a test.

## When to suspend a slow leader

`bin/simulate scale` ran the storefront with `--zones 3 --scale 0.03 --hosts 18 --shards 48 --key-share 0.1 --cpu-steal --slow-host-share 0.12`, through four faults in a row. Cells are seeds 0 to 3.
The runs are chaotic: which leader lands on a slow host matters more than the variant. "Before" also lacks the [time after a holder's own stall](bugs/stalled-holder-suspends-its-cache.md), so its gain is included in every other row.

| Variant | A leader is 200 to 500 ms late: mean of the read p99 per second, ms | A leader pauses for 1.5 s: the same | A zone pauses: failed requests, of 96,000 |
|---|---|---|---|
| Before | 3,881; 2,620; 1,095; 771 | 892; 855; 608; 1,435 | 0; 1,867; 172; 0 |
| A leader's link must be on time, like a service's | 2,139; 742 | 640; 440 | 7,728; 3,798 |
| It needs 260 ms of its lease, except during a wide outage | 975; 579; 711; 593 | 396; 832; 487; 581 | 8,992; 0; 1,374; 1,634 |
| The same to rejoin, but it is suspended as late as before | 1,319; 775; 1,424; 823 | 388; 926; 357; 1,133 | 871; 0; 9,693; 783 |
| **It needs 260 ms, except for 30 s after a wide outage** | 789; 757; 512; 803 | 367; 454; 351; 2,626 | 0; 0; 440; 0 |

**Wrong guess: with a second lease, an early suspension costs nothing.** All suspended results share that lease, and a dead link holds it back until its entries are gone. After a zone's loss many holders have such links, so the dependents of a slow leader missed where they
used to wait, and the survivors were overloaded. That explanation was not traced, but the last row follows from it. In those runs the slow hosts caused wide outages from the start, so the last row probably awaited slow leaders for much of the time.

A resent call that got a suspended response also counted as a success, which opened the migration's window. It now counts as a failure; the table is from before that change.

## Checks

The final rules ran over 80,000 simulator seeds without a stale read. A few in 10,000 with outages miss the time limit of survival or liveness, about as many as before.
`default_lease_outages` 114005 lost a result after a reset, because six resent calls in a row came back `INVALIDATED`. Whether R26 makes that likelier is unknown.

Two short runs of the promise check, with pauses, crashes and failovers, found no stale read or lost write in 390,000 requests. Both failed on refused requests before the first fault, on five cores of an overloaded machine.

## What remains

- **Unrelated results still wait for a slow leader,** by up to 260 ms at a time, with at most 16 shards and for 30 s after a wide outage. With 20 shards, two late leaders are such an outage. A third deadline, or a second kind of `SUSPEND` for dead links, would remove that exception.
- A link that is late by less than 440 ms is not suspended. It shortens every lease above it, which can lapse at the top of a deep graph on slow hosts.
- Early cutoff and audits skip suspended results.
- A new leader's work per key is unchanged. On 45 machines, 150,000 and 330,000 keys moved within one 5 s sample, and most errors came afterwards, while the JIT compilers took up to 16 more cores.
- Its own gain on real machines is unknown; [the runs with it](slow-fleet.md#against-the-release) had other changes too.
