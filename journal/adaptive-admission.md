# Not saving what is never reused

## Problem

On `no-reuse`, every result is saved at four levels and evicted unused. That cost 28% more CPU than `off`; the goal is 10%.

## Options

| Option | Outcome |
|---|---|
| Never save an entry service's own results (`efe7d6c`) | No change on `pullwick-peak`: 11.2 / 11.1 / 10.7 cores against 10.8 / 11.1 / 9.2. It would not help the lower levels. |
| Save every 16th miss of an endpoint without hits | Not built: a popular key in such an endpoint would miss 16 times on average after each write. |
| **Save a key of such an endpoint at its second miss** (`f3a3e63`) | Chosen. It costs 256 KiB per affected endpoint, and a wrong verdict costs one miss per key. |

A result that will be saved needs saved dependencies, so the filter is consulted only where no caller asks for a save: at the entry
service, under a write handler, and under a handler that is already unsaved.

`bin/pulse bench workloads/no-reuse.yaml --server-cores 7`, G1, on a quiet 8-core machine:

| | CPU per request | Read p99 |
|---|--:|--:|
| `strict`, saving everything | 1,154 µs | 28 ms |
| `strict` with the filter, two runs | 893 / 938 µs | 8 / 10 ms |
| `off` | 901 µs | 8 ms |

On 4 cores, the throughput of `strict` under overload rose from about 4,000 to about 6,000 requests/s.

"A wrong verdict costs one miss per key" was false for long reuse distances. A sweep over 600,000 users overwrote each fingerprint
before its key came back, and ran four handlers per request for five passes although everything fitted in the budgets. A second table
now remembers one key in 32, which reaches about four million keys back, and its repeats count as reuse.

## Saves that are never repaid

The hit count missed two cases. In `long-tail.yaml`, 100 popular keys kept it above the threshold while the tail was tracked at four levels and
evicted, at 1.2 to 1.6 times the CPU of `off`. At 455 gateways, copies were [invalidated far more often than hit](mesh-cost.md).

| Signal | Outcome |
|---|---|
| Hits per miss, with a higher threshold | Not built. Every endpoint is cold at first, and popular keys hide any tail. |
| Repeats in a frequency sketch | Not enough alone. By calculation 40% of a gateway's category pages repeat, but 2% hit, because writes come between. |
| **First hits against responses that were removed unused** | Chosen. It has no cold-start bias, a popular key counts once, and it is the actual cost: a removal is two frames, and a hit saves two or more. |

A first hit pays for two unused removals. When the credit runs out, the endpoint saves only keys that repeat soon, and revokes its unused results,
which would keep their links leased. An unsaved handler leaves its callees to their own filters, so the decision moves down level by level.

One write can remove thousands of unused results, so the first version charged at most two removals per miss. The simulation passed, but in two of
three real runs the store still revoked 62,000 keys a second: rows miss and are evicted in batches, and each batch was charged two. A batch now takes
up to an eighth of the credit.

| `long-tail.yaml`, simulated | Frames per request | Of which invalidate and ack | Socket writes |
|---|--:|--:|--:|
| Before | 81.8 | 5.9 | 10.0 |
| With the credit | 76.1 | 0.2 | 5.7 |
| `off` | 83.9 | 0 | 6.0 |

On real processes the goal, no more CPU than `off`, is missed. On two cores of a heavily loaded machine, so roughly: 736 and 688 µs per request against
656 and 637 in alternating runs, and 749 against 685 side by side. A second side-by-side pair was overloaded and gave 1,060 against 848. The excess
has not been profiled. One known part: the rows' filter sees distant repeats, tries saving everything every 35 s, and so still saves about 6% of them.

On `pullwick-peak.yaml` at small sizes it changes calls by under 1%, and frames from 6.74 to 6.57 (scale 0.01) and from 7.99 to 7.65 (scale 0.1).

Not covered: a selective endpoint always saves a very frequent key, even if every copy is invalidated unused. Methods that run on a framework's
thread use only the hit count.
