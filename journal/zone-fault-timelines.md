# Why the healthy zones stalled

## Problem

A paused zone [cost 3 to 5 checkout-seconds](zone-faults-measured.md), and 2 to 12% of the requests failed after it had returned. Nobody had traced why, and the other faults had not run on a loaded cluster.

## Method

`pulse bench --zones 3 --zone-round-trip 2ms --shards 3` ran on nine server cores, with three more for the generator. Each process's affinity was read: every zone has its own three cores, so the
earlier entry was wrong to say that a paused zone's CPU time goes to the others. Each fault lasted 15 s, the faults of a run hit zones 0, 1 and 2 in turn, and they began 35 or 40 s apart. Every process's metrics, and in the later runs each thread's
`schedstat`, were read once a second. Other cores of the machine were saturated throughout. No run had a violation.

| Graph | Processes | Goodput, one search with `--probes 4` |
|---|--:|--:|
| `ticket-sales.yaml` | 45 | 12,386 requests/s |
| The storefront merged by depth into seven services, with 4,000 products and 1.2% of the shops and users | 39 | 10,693 requests/s |

## Causes

Each row has the observation that showed the cause. The changes were made in three batches, so most were not measured apart.

| Observation | Cause | Change |
|---|---|---|
| In the second after a paused zone resumed, a healthy zone's gateways answered 502 requests instead of 2,300, with no late link. Then 22 to 25% of all requests were refused for 3 s. | A link is on time by height 0, which a resumed instance renews at once. Its link rejoined the lease minimum with expired deadlines at the other heights, and stopped every hit of the caller. | A link rejoins only when none of its deadlines has passed (R20). |
| The same stall began with a slow zone, whose levels each take 350 ms from the lease. | The same minimum | A link to another zone is late when any height has lapsed (R9). |
| Before any fault, 20 such links existed, with under 0.2% of the bytes. | Calls had crossed zones during the cold start, and those entries were hit ever after. | They migrate back after 10 s without a call. |
| After a pause, up to 30% of a survivor's bytes crossed zones, and a request made up to 20 calls. | A busy instance that was alone in its zone passed keys to the cold cache of an equally busy zone. | Load moves calls only within a zone. |
| Write p99 stayed at 370 ms during a pause or partition, but not after a crash. | A silent holder was still probed, and each of a checkout's writes waited 100 ms for that. | It gets an invalidation, which times out at once. |
| Write p50 stayed at 400 ms, and p99 above 2 s, while a zone was slow. | Its instances kept their leases, and R21 exempted them because they had callers. | Holders name their zone, and a slow zone gets no leases. An instance also drops a slow holder of another zone, callers or not. |
| The slow zone's gateways were ready again after 1 s, and 35% of the requests of one second timed out. | They returned whenever the others, busy with their clients, were not fast. | They return when their own reach recovers, or after 5 s without a better witness. |
| A new leader committed 5 to 30 entries a second for 5 s, against 300. Its first-tier compiler ran for 30 ms a second, and waited for the rest. | Only leaders run the application's functions, so it interpreted them, and its compilers were at nice 10. | A replica's first tier keeps its priority. The new leader then reaches 100 entries within three seconds. |
| In every run, one or two of three leaders began in the wrong zone. | The handover fell due before the term had opened, which waits for the other shards. It was dropped, and the next was due two minutes later. | It waits for the term. |
| Three failovers chose the same zone. | Ties went to the lowest id. | They go to the lowest hash of the id. That helps only with many shards; see below. |

Three more changes answer a run on 45 machines, and their gain was not measured. Leaders return under load two minutes after the last replica has, because one zone had come to lead eight of ten shards. An impaired zone is probed
even without calls, because 162 processes still marked it 100 s after its return. And a gateway's replay fails if it refuses 2% of the reads or half are late: the limit had been twice the source's late share, which let an
overloaded source approve anything.

## Results

Cells are lost checkout-seconds, with the number of leaders that the zone had in parentheses. Each row is one run. Other changes entered between the rows, above all a new admission limiter and
leases that lapse during a large shard's failover in the last four, so the rows do not attribute a gain.

| Graph, requests/s | State | Pause | Slow | Partition | Crash |
|---|---|--:|--:|--:|--:|
| Tickets, 7,000 | Before (17a16431), with the first fault at 60 s | 3.07 (1) | 5.86 (2) | 0.34 (1) | 0.06 |
| Merged, 4,000, still compiling | Before | 5.96 (1) | 8.45 (3) | | |
| Tickets, 8,000 | No leases for a slow zone; no probes to silent holders | 3.13 (1) | 3.00 (1) | 2.63 (3) | |
| Tickets, 7,000 | And the rules for links and routing | 0.04 (0) | 6.17 (3) | 0.27 (0) | |
| Merged, 2,800 | The same | 0 (0) | 2.78 (2) | 2.07 | |
| Tickets, 7,000 | And readiness, leader placement and the compiler's priority | 0.13 (1) | 0.83 (1) | 0.68 (2) | |
| Merged, 6,400 | The same | 0.41 (1) | 1.21 (1) | **2.50** (3) | |
| Merged, 6,400 | The same | | | | 0.20 |
| Merged, 6,400 | And the election timeout after a slow leader; `zone-faults-short.yaml` | 0.57 (1) | 1.13 (1) | 1.44 (2) | 0.11 (3) |
| Merged, 6,400 | The same | | | | 0.20 |

In the last five rows, which are at 57 to 60% of the goodput, errors stayed within 0.013% and read p99 within 69 ms, from 10 s after each fault and during each return. The merged graph's first row had 3 to 8% errors in the outages,
and 4.8% in the pause's return. The merged graph offers only about ten checkouts a second, so its figures are coarse. The 45-service storefront was not run.

The 2.50 includes an election that took 0.6 s longer, because the previous leader had been slow and its first message had raised the timeout. Only a timely answer does that now.

A crashed zone was ready 75 to 105 s after its restart, on three cores that its 14 JVMs and the [leader warm-up](leader-warm-up.md) saturated. Only the last run lasted until the balancer had given it its
share back. That return had no error and a read p99 of 29 ms, although one gateway became ready only by its timeout.

One leader returned under load, with 82,000 entries. That second had a read p99 of 243 ms and a write p99 of 514 ms, and no error.

## What failed

- **Requiring every height of a link to another zone to be on time.** It avoids even the brief lapse. But with mixed lease durations a healthy link is then late for good, and the simulator found that in a tenth of its seeds.
- **Lowering all instances on a replica's host to nice 5.** It is in the commit "Give replicas priority over the instances on their host". With it, a partition of the zone with all three leaders cost 1.01 checkout-seconds; with
  the compiler's priority alone, one with two leaders cost 0.68. That shows no gain, and it changes the scheduling of every host in steady state.
- **Wrong guess: service links become late in a shard outage.** They do not, and that is what hid the first cause: no metric shows a link that holds back a lease limit.
- **Wrong guess: a late ping restarted the wait for the preferred leader.** It did, and no longer does, but the leaders stayed misplaced until a log line showed the dropped handover.
- **Wrong guess: 2,800 requests/s was about 60% of the merged storefront's goodput.** It failed at 4,000 after 90 s, but only because its compilers had not finished.

## What remains

In the order of their probable gain:

1. **Successors are not spread by zone.** The hash happens to give shards 0, 1 and 2 the same successor zone when zone 0 fails, and the next fault then takes every leader. On 45 machines, one zone still came to lead eight of ten shards. Candidates should be ordered by
   the shard's replica list, with the second and third position swapped for every other shard of a zone. A preferred replica would then also win its shard back at the next failover. [The order of successors](successor-order.md) has since done that.
2. **Reads wait for about a second when a silent or slow zone has a leader,** because the lease ends before its successor has granted the keys. They are then released at once, and the survivors need 3 to 8 s to catch up.
3. **A stalled link still moves calls to another zone,** even if its instance is only overloaded. In one partition, that raised a survivor's cross-zone bytes to 1.6 MB a second for 2 s. Staying with an instance that still answers would
   leave a really slow one in use until it is ejected, after 4 s.
4. **A slow zone's holders reclaim their keys from the new leader,** which has not judged their zone yet, so some writes wait for a second lease. The leader could take the verdict from its Raft peers.
5. **The leader warm-up competes with a returning zone's services.** In one run, the gateway passed its replay just as that warm-up ended.

A balancer that repeats a refused request in another zone was not built. Under a common overload, it would send each refusal to a cold cache.
