# Waiting for a shard without a leader

## Problem

With [short leases](short-leases.md), the simulated `recovery/fault-mix.yaml` failed 2.0% of its requests against a limit of 1%. The guess on record was that reads stop waiting together, compute their results
again, and are refused by admission control.

The timeline showed another cause. Nearly all failures fell into the 4 s without a majority, and they were `UNAVAILABLE` from the store's client, not refusals of admission. Both the reads that waited for a
suspended result (R23) and the calls that waited for a leader gave up after 2 s. A lease of 4 s had hidden that limit, because the leader kept serving reads under it.

## Options

The runs have the small scale of [short leases](short-leases.md#measurements), one seed, and 30 s with a leader's crash and the lost majority. Each row adds to the one above.

| Change | Failed requests | Calls per request in the second after the crash |
|---|--:|--:|
| None | 5.7% | 3.8 |
| The end of an outage follows the `RESUME` frames | 5.7% | 3.8 |
| A handler's call also waits for a suspended entry | 5.8% | 2.7 |
| **Reads and calls wait 4 s** | **0.12%** | 2.7 |

With all three, `fault-mix.yaml` failed 0.025%, and the leader's crash lost 1.3 checkout-seconds where the last record has 3.2.

**Wrong guess: the end of an outage overtakes the resumptions, and releases the waiting reads just too early.** The code allowed that, and a scripted test shows it, but the simulation's slices are too short for it to matter. The order is kept, because
a large cache resumes over many slices.

A call that finds a suspended entry used to be sent. It then waited at the callee, and came back with a second grant for the same result. So each real miss during an outage cost a call for every input.

| Not built | Why not |
|---|---|
| A leader without a majority keeps renewing holders under a lease of its own of 4 s | It cannot be told from a leader in a zone that is cut off. Its successor would wait 4 s whenever a holder fails with it, as in every loss of a zone. |
| The holders form a second quorum, which lets that leader continue | It adds a second majority rule, and helps only when the leader survives its followers. |

## With the new admission control

The [one limiter](one-limiter.md) brought the failures back: 1.2% of `fault-mix.yaml`, and 3.5% of the short run. The waiting reads hold every slot, so the others wait in the admission queue, which refused them after half of their timeout.
A request that arrives before the end of an announced outage may now wait there for four fifths of it, and `fault-mix.yaml` fails 0.30%.

## Cost

A shard that stays down now fails its calls 2 s later, so a handler's fallback also starts later. Calls time out more often in that period: in `lost-majority.yaml`, a third of the failures of the first 4 s were timeouts. A checkout that waits for more
than 2 s still counts as lost, so the 4 s without a majority cost 5.6 checkout-seconds in place of 4.1.
