# One rule for slow instances and zones

## Problem

Every rule about failed peers assumed few failures at once. A caller ejected slow instances only up to an eighth of a service, so a slow zone was never ejected: in the
[zone baseline](zones.md) it cost 17.6 lost checkout-seconds and a read p99 of 1.2 s for as long as it lasted. A silent zone had to be discovered once per link, at the price of a
lost call each, and the samples of a slow zone raised the mean transit time from which all timeouts derive.

## Decision

`FailureDomain` replaces `SlowPeerDetector`, and judges zones as well as instances: slow for long enough, in a minority of at most a third, while a sibling is fast.

| Rule that assumed few failures | Now |
|---|---|
| An eighth of the instances may be ejected | A third. In an impaired zone two slow round trips suffice, whatever the share. |
| The retry budget of 5% | Unchanged. Reads that leave an impaired zone take no token, as for a silent peer. |
| Each dead peer is probed every 200 ms | An impaired zone gets one probe per 50 ms from a caller. |
| Timeouts grow with the mean transit time | Samples of impaired peers do not count. |

| Option | Verdict |
|---|---|
| Eject whatever is fewer than half | Not built. Under overload that would remove up to half of the capacity. |
| A level for hosts | Not built. A caller has few links to one host, a silent one is noticed through its leases in 0.65 s, and a slow one through the rule for instances. |
| Migrate the entries of every impaired zone | Not built. A paused zone returns with its entries, and its late answers look slow once. Migration therefore needs two round trips that do not overlap. |
| One class for callers and grantors | Done later: `FailureDomain` moved to the protocol module, and `HolderMonitor` only pings. See [the timelines](zone-fault-timelines.md). |

## Figures

Ticket sales, simulated as in the [baseline](zones.md#simulation): 2,000 requests/s, one seed, without the checker. The last two columns use a fault of 20 s at second 65. Cells are lost
checkout-seconds, then errors and read p99 from 10 s after the fault.

| Fault | Baseline | This, [readiness](readiness.md) and local routing, with 4 s leases | With 1.1 s leases, faster elections and the home-zone balancer too |
|---|--:|--:|--:|
| Pause | 7.0; 0; 53 ms | 4.2; 0; 51 ms | 0.02; 0; 49 ms |
| Partition | 10.1; 33%; 54 ms | 5.3; 0; 52 ms | 0.46; 0; 51 ms |
| Slow | 17.6; 0.66%; 1,171 ms | 19.3; 1.2%; 786 ms | 1.15; 0; 50 ms |
| Crash | 2.1; 0; 50 ms | 2.4; 0; 49 ms | Not run |

The rule was not measured alone. With calls kept in their zone, few callers have links to other zones, and only 9 marks were set in the slow run. So most of its work is done by readiness.

**Wrong guess: avoiding a slow zone suffices.** In the middle column its gateways left within 2 s, and nothing improved: no election replaced the store leader there, and writes
waited for the holders there.

**What remains.** In the last column, write p99 stays at 1.5 to 2.1 s while the zone is slow. The probable cause, which was not traced, is that its idle instances keep their entries, because
they have callers, so the first write of each row waits for a chain of slow acknowledgements. Dropping the caches of a zone that has left the balancer would be the next thing to try.
