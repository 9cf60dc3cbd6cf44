# Calls and frames per request at full size

## Problem

At 2,800 processes a request took 5.3 remote calls and 16 frames, against 2.6 and 6.9 at a tenth of the size. The target is 3.5 calls and
9 frames, 0.5 of them for leases. All figures here are [simulated](scale-simulation.md): `pullwick-peak.yaml`, 100 shards, default settings, a
random load balancer, seconds 120 to 180, one seed.

The breakdown by edge put most of it at the gateways. They held 250,000 of 361,000 links. Their caches answered 9% of the logins and about 2% of
the pages, and paid for that with 2.1 invalidation and acknowledgement frames and 1.3 lease frames per request. One `sponsored` instance was
saturated by the most popular query, which cannot be cached.

## Each change alone

Each row adds one change. These runs used the first, more pessimistic key merging, apart from the last.

| | Calls | Frames | Lease frames | Invalidate and ack | Links | Leased links | Read p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before (`dc70d42`) | 3.96 | 13.75 | 2.63 | 2.93 | 361,000 | 273,000 | 241 ms |
| Clock samples in requests, idle leases end | 3.96 | 13.11 | 1.98 | 2.93 | 361,000 | 270,000 | 241 ms |
| Subsets by kind of call, and bounded loads | 3.95 | 13.05 | 1.98 | 2.93 | 329,000 | 270,000 | 34 ms |
| [Saving only where it is repaid](adaptive-admission.md#saves-that-are-never-repaid) | 3.97 | 11.30 | 1.71 | 1.41 | 331,000 | 269,000 | 34 ms |
| Large entry services start selective; no lease for nondeterministic callees | 4.01 | 9.83 | 0.73 | 0.84 | 330,000 | 137,000 | 34 ms |
| They save only their hottest keys; exact tail in the simulation | 3.90 | 9.30 | 0.64 | 0.65 | 330,000 | 118,000 | 34 ms |

- The write subset removes more than the table shows. Merged keys hide most links of rare writes: by calculation the gateways would end up with
  220,000 links to `stock`, `pricing` and `campaigns`, and now have at most 44,000.
- The selective start gains more here than it would in reality, where a gateway sees ten times the requests by the same point of the schedule and
  learns by itself. Gateways that are found by DNS depend on that learning; it was not measured at full size.
- Merged keys also exaggerate the hot query, about fourfold.

## What did not help

| Option | Result |
|---|---|
| A subset of 16 for saved reads (key share 0.05, against 64) | Calls 3.99 against 3.89, frames 9.67 against 9.40, leased links 118,000 against 124,000. A caller opens links to many owners before it finds that they are too many, and its entries keep those leased. Small callers of large services lose their affinity. |
| Forwarding from a random gateway to the user's owner | Not built. With a hashing load balancer and gateways that save everything, a request takes 2.92 calls and 9.6 frames. The extra hop of the 85% reads makes that 3.77 calls and 11.3 frames, over up to 207,000 more links. It replaces the login call by a forwarded one. |
| Forwarding to the shop's owner | Not built. By calculation it saves 0.5 calls, but the shop is known only inside the handler, after the login call. A load balancer that hashes the shop gets the same gain without the hop. |
| Cells | Not built. Under a random load balancer a request reaches its cell by the same extra hop. |
| Store partitions in ring order | Not built. It could remove about 14,000 of the 66,000 store links, those of `store_db`; `price_db` also reads by product. It needs tables that are partitioned by their first key part, and a migration. |

## What remained

A gateway behind a random load balancer makes 1.93 calls per request whatever it caches. The rest falls as the tail of (shop, product) pairs
fills: with four times the budgets, seconds 240 to 300 take 3.34 calls and 8.25 frames (key share 0.05).

The default budgets do not last that long. `product_view` and `product_card` evict from about second 120. With 79 shards the leaders did too,
and frames rose from 13.8 to 15.9: an evicted key revokes a chain of five or more results, about 12 frames. Smaller records would help most.

The remaining leases are those of about 105,000 links between services and to the store, all with dependents, at two renewals a second.
A longer interval, or one renewal per pair of hosts, would reach 0.5.

With a hashing load balancer, the final code takes 3.00 calls and 8.11 frames, 1.09 of them for leases.

## A second round

With [queues and hosts](collapse-simulation.md) in the simulation, key share 0.1. Each row adds to the one above; other work landed between them.

| | Calls | Frames | Lease frames | Leased links | Busiest host, packets/s |
|---|--:|--:|--:|--:|--:|
| Before, with the new [placement](placement.md) | 3.91 | 9.26 | 0.63 | 119,000 | 25,000 |
| [Routing by partition](routing-by-partition.md) | 3.91 | 9.10 | 0.47 | 91,000 | 23,800 |
| [An even ring](key-ranges.md#small-services), dedicated hosts, audits paced by their call trees | 3.89 | 9.08 | 0.47 | 91,000 | 19,900 |
| Gateways save at the third miss; smaller records | 3.90 | 9.01 | 0.44 | 84,000 | 19,800 |
| A subset of 32 for saved reads | 3.90 | 8.97 | 0.39 | 74,000 | 19,800 |

The last row's frames are 3.90 requests, 3.90 responses, 0.39 for leases, 0.22 invalidations, 0.16 probes and 0.38 answers to those two. Of its calls, gateways make 1.97, of which
0.85 go to `auth`; 0.47 go to the store, and 1.46 pass between inner services.

**The calls are first requests and real changes, not evictions:** eight times the budgets gave 3.91 against 3.94 (key share 0.03). Only time, or affinity, removes them. Wrong guess:
audits were calculated to cost 0.1 calls, and pacing them saved 0.02.

The run at 10,000 instances no longer fitted 29 GiB. A heap histogram showed a cost of the product: every instance held, and polled each second, 13,000 pending meters
for the 300 store callees that it might never call. They now appear with the first call. That run still needs a key share of 0.03 and `-Xmn2g`.

## Faults

At full size and rate (key share 0.05), one leader crashed, and 3 s later another leader and an `auth` instance paused for 8 s. Of the 2.4 million
requests from the crash until the traffic ended 6 s later, 28 failed, and the read p99 was 399 ms in the worst second. All 4.7 million replies of the run passed the checker.

## 10,000 instances

The same data and rate on 10,300 processes and 1,000 hosts (key share 0.05): 4.05 calls and 11.9 frames per request, 2.35 of them for the leases
of 412,000 links. There were 2.2 million links, still growing, and opening them took 0.4 frames per request. The merged hot query saturated its
owner, because a gateway had sent too few calls to have reached half of that service, from which it bounds loads.
