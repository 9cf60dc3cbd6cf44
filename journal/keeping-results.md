# Keeping results through a stall

## Problem

R9 revoked everything that depended on a link 1.6 s after its last lease, and closed the link at 2 s. The cluster serves about fifteen
times what it could without caches, so a short delay removed most of its capacity. On 400 machines, one stalled shard took `e747cd8` from
90 to 9 million results, and 90% of the requests still failed three minutes later. Safety only needs those results to be unservable.

## Options

| Option | Idea | Status |
|---|---|---|
| Lapse | A late store link stays in R5's minimum for 30 s, so every result lapses and R8 revives it. Service links still revoke. | Built in `55f77c6`, replaced by `5cdf5a0` |
| Suspend | `SUSPEND` and `RESUME` follow the edges, for store and service links (R20). | Chosen |
| Longer leases | Hits continue, and a dead holder delays writes for longer. | The default rose from 2 to 4 s |
| Shard masks | Each entry has a bit mask of the shards beneath it, and each `LEASE` a mask of excluded shards. That suspends in constant time, and validity stays monotonic. | Not built. It cannot cover service links: a page depends on about 30 instances, and false positives would suspend a fifth of all pages. |
| Bridge lease | A new leader extends its predecessor's links at once, and R17 runs in the background. | Not built. It needs the successor's first lease, which was the late part (below), and it delays writes as a longer lease does. |

`bin/simulate scale` with `recovery/fault-mix.yaml`: scale 0.01, 8,000 requests/s, 15 hosts, 4 shards, one seed, 1.04 million requests. The table has
the failed requests. `e747cd8` also has the older admission control and retries, so only the other rows compare the options alone.

| Option, lease | Leader crash | Instance crash | Host paused 8 s | Leader's host slow 8 s | No majority 4 s | Rolling restart | Total | Write p99 in the pause |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `e747cd8`, 2 s | 27,179 | 1 | 78 | 45,563 | 64,908 | 11,314 | 149,043 | 0.5 s |
| Lapse, 2 s | 45,077 | 4,619 | 93 | 33,155 | 35,713 | 581 | 119,238 | 0.6 s |
| Suspend, 2 s | 14,283 | 2,316 | 90 | 30,101 | 17,731 | 1,053 | 65,574 | 0.6 s |
| Lapse, 4 s | 215 | 1,578 | 99 | 38,061 | 3,330 | 750 | 44,033 | 1.4 s |
| **Suspend, 4 s** | 2,596 | 2,279 | 95 | 10,798 | 0 | 54 | 15,822 | 1.4 s |
| Lapse, 10 s | 1,853 | 3,346 | 625 | 2,750 | 2,122 | 6,380 | 17,076 | timeouts for 3 s |
| Suspend, 10 s | 2,075 | 888 | 626 | 852 | 2,096 | 370 | 6,907 | timeouts for 3 s |

Suspending wins at every lease, and 4 s is the longest of these with which a write completes within the request timeout. The instance crash is
worse than at `e747cd8` in every row, also where service links still revoke; the cause was not isolated.

On 45 machines with 2 s leases, one run each, `brownout-at-peak.yaml` failed 76% of the requests of its slow-host window with lapsing and 42%
with suspending; the second run also had a new election policy. With lapsing, reads recomputed with 120 calls each when the majority was lost, which made
983 service links late and revoked 4 million results.

On 17 real processes (`fault-campaign.yaml`, 1,300 requests/s, 2 s leases), 95% of the calls were saved before any fault, and 96% from one second after a
15 s loss of a majority, and after a 5 s pause of both instances of the lowest service.

## Details of suspending

- **A counter instead of a second walk.** A result counts its edges to suspended entries, and one entry's edges are walked in one step. A sliced
  walk has no safe cursor, because edges are freed and moved between slices. R6 is checked once per link, not per result.
- **No epoch per record.** One word can be read without it. Only a guarded hit reads several, and one counter per table tells it to retry.
- **Guards of a late link stay active.** Otherwise a replaced response could not resume its dependents until the whole link had migrated. A stale guard
  can then be active, so `RESUME` must follow every earlier `INVALIDATE` and `SUSPEND`; Spin finds a stale hit without either order.
- **A late service link sends no calls.** Resending its entries loads cold instances just when hosts are congested. A miss fetches the entries that
  are in use anyway, and R16 then moves the dependents.
- **`SUSPEND` has no acknowledgement.** `RETIRE` waits for the link's last deadline instead. Retiring once everything is suspended is stale in Spin.
- **Leases wait only for their own link's tasks.** They used to wait for every earlier task, so a large cascade made healthy links late.

## What failed

- **Stale PostgreSQL reads.** `5cdf5a0` let any response replace the suspended entry that it displaced. A PostgreSQL key has no content, so a read
  after a write looked equal, and resumed the old results. The simulator and the model gave every key a value. The promise check found 44 stale reads.
- **Silent links that stay open delay writes,** unless the grantor stops renewing them. A holder that could send but not receive was never silent, so
  the first write of each of its keys waited a lease for 30 s. R21's ping covers that.
- **A full leader refused reclaims.** After a pause, holders changed links within one term, and each grant reserved memory for a second result. The
  leader lost 300,000 of 440,000 keys, and 1.9 million results were revoked.
- **Lapsing for longer instead of suspending** looked cheaper, because waiting reads cause no calls. It was not: service links above the lapse become late
  too. The table has `brownout-at-peak.yaml` simulated at scale 0.1 with `--key-share 0.05`, 2 s leases and one seed, for seconds 160 to 171.

| A store link saves and reclaims | Lapse of a slow service link, of a store link | Failed |
|---|---|--:|
| While it is on time | 0.4 s, 0.4 s | 4.5% |
| **Under any unexpired lease** | **0.4 s, 0.4 s** | 3.5% |
| The same | 1 s, 0.4 s | 3.2%, with a slower recovery |
| The same | 2 s, 1 s | 12.3% |

In those runs the new leader's uncompiled loop took 0.3 to 1.2 s per iteration. Of 97 holders, 64 had no usable lease from it when the old one ran out, and
48 got their first after 4 s. Their unsaved reads kept it slow.

## Slow holders

A late acknowledgement does not say which level is slow, so it only triggers a ping (R21). With one of three gateways delayed by 200 ms on real processes,
the median write went from 10 to 330 ms. Refusing new grants left it there for all 35 s, because most writes were the first of their key. Invalidating the
existing grants too brought it to about 12 ms after 5 s.

An inner instance is exempt while callers rely on it: its unsaved responses would prevent every save above it, which turns slow writes into an overload. Those callers
[eject it](slow-holders.md) first.
