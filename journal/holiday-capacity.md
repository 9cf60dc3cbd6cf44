# What limits the holiday peak

## Problem

At 600,000 requests/s the simulated storefront [missed its objectives without any fault](zone-routing.md#full-size): a read p99 of 2.4 s, and 5.9 calls per request. That run did not separate the causes.

Every figure here is from one simulated run with one seed and without the checker, at `--zones 3 --zone-round-trip 2ms`, for the seconds 240 to 300 unless stated.

| Size | Options | CPU time |
|---|---|--:|
| Full | `--hosts 450 --key-share 0.02` | 12 min |
| A tenth | `--scale 0.1 --hosts 45 --shards 10 --key-share 0.04` | 3 min |
| A tenth with the full catalog writes | The same at key share 0.03, with ten times the shares of `set_base_price`, `set_percent` and `add_rating` | 2 min |

A profile of the first full run showed about half of its samples parsing the manifests of jars. Each of the 500 simulated replicas had started a real thread that polled the class path. They no longer do.

## Each change

At full size, each row adds to the one above. The first is from the earlier entry.

| Change | Calls | Read p50 / p99, ms | Write p99, ms | Busiest loop | Busiest host | Its packets/s |
|---|--:|--:|--:|--:|--:|--:|
| None | 5.94 | 664 / 2,376 | | 0.98 | 96% | 19,500 |
| Budgets of 1 GiB each, so that nothing is evicted | 5.49 | 481 / 1,696 | 1,352 | 0.97 | 98% | 19,500 |
| Instance counts by the load with caching | 3.23 | 35 / 232 | 181 | 0.68 | 88% | 18,400 |
| A gateway's bound of 4 times the mean, not kept | 3.09 | 32 / 212 | 175 | 0.63 | 86% | 18,400 |
| A placement that predicts gateways and followers | 3.10 | 32 / 208 | 157 | 0.65 | 77% | 15,200 |

**Wrong guess: evictions were the first limit.** At a tenth they are, and large budgets alone took it from 3.21 to 2.66 calls and from 18 / 123 to 13 / 114 ms. At full size, loops still saturated without any eviction. The calls of `basket_pricing` to `pricing`
were then 0.31 per request instead of 0.07, probably because callers moved keys from slow instances to cold ones. That was not traced.

### Instance counts

The storefront's counts follow its load without a cache. `campaigns`, `images` and `product_info` had 262 instances for 2.8 cores, and `couriers` had 8 for 5.7 cores. `pullwick-holiday-sizing.yaml` divides the same 2,500 anew. It is an overlay, so that both remain
measurable. Services with equal counts have equal key ranges, which lets the placement keep a shop's chain on one host.

| Counts, at a tenth with the full catalog writes and a gateway bound of 3 | Calls | Writes between hosts | Read p50 / p99, ms |
|---|--:|--:|--:|
| Those of `pullwick-peak.yaml` | 3.24 | 4.12 | 36 / 193 |
| 150 for the seven services from `product_card` down; the table above used these | 3.22 | 3.83 | 34 / 189 |
| The same, with those of `bundles` mostly given to the views | 3.23 | 4.00 | 33 / 175 |
| **120 for those seven and the four busiest above them** | 3.18 | 3.73 | 28 / 162 |

### Placement

The estimate of a process's load matched its simulated load well (a correlation of about 0.85 within the busy services), but the work of a host ranged from 0.6 to 3.2 cores. With both corrections it ranges from 1.2 to 2.9.

- Each of a shard's four followers reserved a whole leader's load, although only one takes over. Hosts with two followers stayed almost idle.
- The gateways' estimates had a correlation of 0.00, because the balancer hashed addresses that the estimate could not know. It now hashes a gateway's position, as HAProxy does, and the correlation is 0.81.

Latency barely changed, so the busiest hosts were no longer its cause. The gain is headroom for a zone's loss.

### Eviction

On [45 machines](holiday-tenth.md), nearly half of the evicted results were computed again. A grantor never sees the hits at its holders, so its most popular results look unused, and two details then evicted them.
These runs overflow on purpose: `--scale 0.04 --hosts 24 --shards 4 --key-share 0.05`, a dependency budget of 96 MiB, and the seconds 300 to 400. Without any eviction they take 2.36 calls.

| Change, alone unless stated | Calls | Frames | Evictions per request |
|---|--:|--:|--:|
| None | 3.60 | 10.33 | 0.85 |
| An entry with dependents repeats its probation, and does not flood the main queue | 3.51 | 10.13 | 0.82 |
| All responses skip probation until the budget is first half full | 3.50 | 10.03 | 0.73 |
| A result with grants gets three more rounds in the main queue | 3.54 | 10.13 | 0.73 |
| All three | 3.42 | 9.79 | 0.69 |
| All three, and a response that skips probation starts with three hits | 3.47 | 10.18 | 1.07 |
| **The first two, the second only while bookkeeping is the fuller budget** | 3.43 | 9.83 | 0.70 |

That recovers a seventh of what the evictions cost. No policy replaces memory here: a card takes about 1.3 KB of bookkeeping at `product_card`, and a miss on it takes nine calls. The condition on the fuller budget came from two existing tests, in which bodies are the limit.

## What did not help, or was not kept

| Option | Result |
|---|---|
| A shop's rows on one shard, at full size | Writes between hosts fell from 5.15 to 4.63, but the latency did not change (30 / 214 ms), and the fullest leader had 2.3 times the keys. |
| A gateway's bound of 3 or 4 times the mean | Each of 16 balancers has about 2.5 outstanding requests per gateway, so chance exceeds twice the mean and sends requests to cold gateways. A bound of 4 saved 0.14 calls at full size; 3 saved 0.01 at a tenth. It also delays the relief of a slow gateway, which real hosts need. |
| Two user groups per tenant instead of four | 3.15 calls instead of 3.22 at a tenth. Not run at full size, where it would give a gateway about two groups and so very uneven loads. |
| Unchanged rows of the feed | Nothing to gain: the store already skips them. |
| A same-host `sponsored` | Not built. Its busiest loop uses 0.55 cores, which merged keys exaggerate. |

## Losing a zone

Zone 1 crashes at second 300, with `--real-time` and the sizing overlay. Merged keys refill faster than real ones and make a failover's work smaller, so these runs are optimistic.

| Size and commit | Errors in the first 10 s | From 10 s | Lost checkout-seconds | The cold return |
|---|--:|---|--:|---|
| A tenth, key share 0.1, `2949249d` | 22 to 73% | 9%; none from 17 s | 2.7 | No errors; read p99 188 ms |
| The same on `177b7f8f`, with the new limiter and the lapse | 22 requests | None; read p99 97 and 131 ms in two seconds | 0.5 | Not run |
| Full, key share 0.02, `e7a5fe24`, down for 14 s | 18 to 35% | 37%; read p99 4.7 s | 3.3 | 58% errors over 12 s, and rising |

The full run took 75 minutes of CPU time and 28 GiB. To fit, its budgets were 400 and 200 MiB before the simulation scaled them, which is still more per merged key than the overlay's. Before the fault it had no errors, made 3.06 calls, and reads took 50 / 220 ms.

**A tenth passes where the full size fails.** The survivors' processes used only 400 of their 1,200 cores, but some hosts stayed at 97 to 100% with packet queues of 100 to 260 ms. The six busiest each held most of a shop's chain, and two of them a store leader.
Hundreds of links stayed late, and admission refused a quarter of all requests. A tenth has 8 surviving chains and the full size 80, so the fullest is further above the mean; the full size also has ten times the catalog writes.
The mean host is 51% busy before the loss, which leaves little room for a spread at 1.5 times the load.

### Placing for the loss

The estimate gave a tenant's second zone a tenth of its load, which is true only until the home zone fails. Each sampled request now finds one random zone lost. These two runs are at full size on `27827fff`, which has later changes to admission and leaders, and end 12 s after the crash.

| Placement for | Busiest host before the fault | Failed requests in 12 s | Errors from 10 s | Read p99 from 10 s, ms | Lost checkout-seconds |
|---|--:|--:|--:|--:|--:|
| Three zones | 83% | 2,263,000 | 21% | 2,310 | 2.04 |
| **The loss of any zone** | 87% | 290,000 | 0.77% | 334 | 1.95 |

Before the fault both made 3.05 calls, and reads took about 40 / 206 ms. **Wrong guess:** I had calculated that this would narrow the hosts' spread only from 26% to 22%, and nearly left it unbuilt. The outcome probably depends on whether a few hosts saturate, so one seed
may overstate the gain. The return was not run with this placement, and no real machine has used it.

## What remains

These are the next steps, the most promising first.

1. Repeat the last two runs with other seeds, and with the return.
2. Keep store replicas off the hosts of the busiest chains, and let the placement know a host's speed. Three of the four busiest hosts of the last run were the slow ones, and all four held a replica.
3. Move part of a saturated instance's keys without making them cold, since a whole shop is the unit of routing.
4. Divide a service's keys more evenly among few tenants. The load of the instances that are routed by shop varies by a third of its mean.

**The network of the model does not allow a read p99 of 100 ms.** With the full catalog writes and hosts ten times as fast, which are at most 7% busy, reads still took 20 / 113 ms. A call between hosts takes about 8 ms there, and a cold search page is ten calls deep.

**A tenth of the size flatters.** `--scale` keeps the catalog but divides the writes to it, and each of those invalidates a product in every shop. With the full rate of those writes, a tenth takes 3.0 to 3.2 calls instead of 2.7, and has a read p99 of 145 to 190 ms
instead of 101. That is no artefact of merging, since key shares of 0.02 and 0.1 gave 3.05 and 3.22 calls, both at 145 ms. Merging does make these writes fewer and larger, so the latency of a short window depends on how many fall into it.

**The calls depend on the number of requests so far.** At a tenth they are about 4.9 after two million requests, and 2.7 after ten million. The real run's 5 calls after 2.2 million agree with that.
