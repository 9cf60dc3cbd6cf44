# A slow inner instance

## Problem

R21 [exempted holders with callers](keeping-results.md#slow-holders), so a slow inner instance delayed every write beneath its results for as long as it stayed slow.
[Moving its keys](slow-hosts.md) affects only new calls; its callers keep their entries, and a tenth of the calls still reach it.

## Options

| Option | Verdict |
|---|---|
| Take its grants, or suspend its results, at once | Not built. A page depends on about 30 instances, so this turns slow writes into a burst of misses. |
| Its grantors tell it to drain | Not built. It needs a new frame, and only callers know whether another instance exists. |
| Each caller ejects it and migrates as for a [drain](draining.md). R21 applies once few of its results have grants. | Chosen. It adds no frame and no safety rule: `migration.pml` lets a holder replace any entry and give up any link at any step. |

## Figures

The simulation of [draining](draining.md#figures) with `--key-share 0.1`, one seed. Cells are the p99 in ms of one second, 10 to 13 s into the fault. Without a fault,
reads take 90 and writes 125.

| Fault | Before: read, write | After |
|---|--:|--:|
| A `stock` instance's packets are delayed by 200 ms | 1,139, 647 | 70, 109 |
| The host of a `carts` instance, by 600 to 900 ms | 166, 1,917 | 105, 139 |

The first "after" is from a later commit, on which healthy reads take 70 ms. Writes recover about 10 s after the fault begins: 4 s to detect it, about 5 s to migrate, and
up to 2 s until the grantors' next ping. A shorter fault gains nothing, and from its fourth second it costs resends.

## Mistakes

- **The first version gained nothing in the first row.** It required a recent fast call to another instance. With routing affinity, three callers had only ever called the slow
  one. They now ping another.
- **An ejected instance stopped counting as slow,** so successive ejections could have left one instance. A model-made review found this.
- **R21 timed only invalidations.** After a probe's timeout of 100 ms, a holder with a delay of 200 ms looked fast enough. Probes are now timed too.

The only instance of a service is never ejected, and keeps delaying writes.

## Several slow levels in a row

On 45 machines, a slow host ran a store leader and three services above it. Each level took 0.6 to 0.9 s from the lease, so it lapsed at the first healthy caller. R9 kept that link in the minimum while its leases arrived,
and hits stopped in the whole cluster. The simulation has those four processes delayed for 8 s at scale 0.05; cells are the read p50 in the fourth and fifth second.

| Rule | ms |
|---|--:|
| A link whose leases arrive stays until 0.4 s after its lapse | 379, 618 |
| A service link with a delayed lease is suspended a sixth of a lease before, if at most half of the links are slow | 344, 176 |
| **Only a store leader is awaited, and a slow link stays late between renewals** | 145, 183 |

The chosen rule is also the smaller. Its second half matters because such a link is on time after each renewal, which restarted the wait before a suspension.
