# Routing within zones

## Problem

Routing ignored zones. [Half of the bytes](zones.md) between services crossed them, and nearly every page depended on an instance in every zone, so the loss of one zone suspended most results of the other two.
The limits are 20% of the bytes across zones and 3 remote calls per request at full size.

## Options

There are two independent choices: where a call goes, and where the load balancer sends a request.

| Routing | A call goes to |
|---|---|
| Flat | The key's owner on one ring, as before |
| Local | The key's owner in the caller's zone |
| By key | The key's owner in the key's home zone, which is its routing hash mod 3 |

`c7a3bc38` has all of them behind the system properties `study.*`. Every figure is from one simulated run with one seed and without the checker, with three replicas and the 4 s lease, and before placement, admission and health knew of zones.
One zone crashed for 30 s. "Failed" counts the 20 s after the crash, and the return is the 30 s after the restart.

The storefront ran with `--zones 3 --zone-round-trip 2ms --real-time --scale 0.024 --key-share 0.1 --rate-factor 0.25 --hosts 15 --host-cores 1 --packet-rate 12000 --shards 3`, a warm-up of 300 s and the crash at 305 s.
That is 12 shops at 2,400 requests/s, whose caches refill 2.5 times faster than real ones. Steady figures are of the second 303 alone, so they vary by about 0.2 calls. There were about 156 checkouts in the 20 s.

| Routing | Balancer | Calls | Bytes across zones | Links | Cores | Calls in the crash's first second | Failed | Lost checkout-seconds | Return: errors |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Flat | Random | 2.99 | 59.9% | 1,068 | 2.4 | 13.9 | 19,566 | 11.9 | 15.9% |
| Local | Random (a copy per zone) | 5.24 | 0.4% | 642 | 3.4 | 6.1 | 0 | 2.2 | 23.9% |
| Local | By user (a copy per zone) | 4.05 | 0.5% | 629 | 2.9 | 6.2 | 0 | 2.3 | 8.6% |
| By key | By shop | 2.83 | 8.0% | 848 | 2.3 | 11.5 | 5,118 | 5.3 | 7.4% |
| Local | By shop | 2.85 | 0.0% | 589 | 2.3 | 10.6 | 11,528 | 7.8 | 7.4% |
| Local | By shop, 5% of users in the second zone | 3.33 | 0.1% | 609 | 2.5 | 5.8 | 949 | 2.9 | 7.2% |
| **Local** | **By shop, 10% of users in the second zone** | 3.32 | 0.2% | 611 | 2.5 | 5.6 | 0 | 3.0 | 8.7% |

`ticket-sales.yaml` ran at 2,000 requests/s with `--key-share 0.5 --rate-factor 0.5 --hosts 6 --host-cores 1`, and the crash at 105 s. Its tenants are events and fans.

| Routing | Balancer | Calls | Bytes across zones | Cores | Failed | Lost checkout-seconds | Return: errors |
|---|---|--:|--:|--:|--:|--:|--:|
| Flat | Random | 1.37 | 66.0% | 1.0 | 17 | 2.3 | 5.2% |
| By key | Random | 1.37 | 62.1% | 1.0 | 0 | 1.9 | 5.3% |
| Local | Random | 1.97 | 0.5% | 1.2 | 0 | 1.8 | 9.3% |
| Local | By tenant | 1.18 | 0.7% | 0.9 | 0 | 1.8 | 1.1% |
| **Local** | **By tenant, 10% in the second zone** | 1.42 | 1.3% | 1.0 | 0 | 1.8 | 1.1% |

## Decision

**Calls stay local, and the balancer gives a tenant its home.** Local routing meets the limit on bytes with any balancer and needs no setting. Routing by key meets it only if the balancer computes the same home. It saved no calls in steady state,
although it keeps one copy of the catalog instead of three. It failed fewer requests than local routing with a cold second zone; why was not traced. Its gain is under a random balancer, where it saves 30% of the calls and sends 62% of the bytes across zones. It was removed.

**A cold arrival is affordable if the second zone has seen a little traffic.** Popularity is skewed, so a tenth of a shop's users fill the results that most requests need. That halves the calls of the first second, to the level of a full copy, for about
0.5 calls per request instead of 1.2 to 2.4. Five percent cost the same in the sampled second and still failed requests. The price is real: it is 16 to 20% more calls, and for ticket sales, whose cold keys are cheap, it buys nothing.

No row meets the objectives for the return. The restarted processes saturated their one-core hosts, and nothing yet kept a cold gateway unready.

## Details

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| How are a zone's ordinals made dense? | They are divided by their common distance. | Their rank moves most keys when a middle instance leaves. Dividing by the zone count moves all keys of the survivors when a zone is removed from the file. |
| When does a zone with few instances send keys away? | Above 1.5 times the mean load | At any excess. With 2, 1 and 1 instances a quarter of two zones' keys would cross, each with a second copy of its chain. |
| Where does a call go without a local instance? | To the key's owner in a zone that is chosen by weighted rendezvous hashing | One ring of all remote instances, whose owners have not cached the key |
| Do gateways with a zone start selective? | No, because their balancer is expected to have affinity | |

## Full size

The command of [Availability zones](../docs/operations/zones.md#rehearsing-the-holiday-peak) ran once, without a fault or the checker, on `710fb668` with the new placement and the second zone's 10%. It had 3,000 processes (five replicas per shard) on 450 hosts, the 1.1 s lease and a key share of 0.02.
At that share a row below is about one simulated second, so the run shows the start of an overload and not its outcome. Merged keys also exaggerate hot rows.

| Second of the schedule | Requests/s | Calls | Read p50 / p99, ms | Busiest host | Refused |
|--:|--:|--:|--:|--:|--:|
| 100 | 290,000 | 6.96 | 41 / 233 | 81% | 0 |
| 150 | 551,000 | 4.50 | 80 / 465 | 93% | 0 |
| 200 | 602,000 | 4.19 | 183 / 2,294 | 95% | 0 |
| 240 to 300 | 601,000 | 5.94 | 664 / 2,376 | 96% | 0.33% |

**The limit of 3 calls is missed, and so are the latency objectives.** The limit on bytes is met: under 0.1% crossed zones.

| Order | Limit | Evidence |
|--:|---|---|
| 1 | The memory budget of `product_card` | It made 0.70 evictions per request; the next service made 0.05. The calls stopped falling and rose again, and the five busiest edges all start or end at it. |
| 2 | Single event loops | Eight of the nine busiest were instances of `product_card`, at 0.91 to 0.98 cores. The other was `couriers-2`, at 0.95. |
| 3 | Single hosts | The busiest was 96% busy, while all processes together used 595 of 1,800 cores. The busiest host had 19,500 packets/s and the median 9,200. The busiest ones all had a store replica and a gateway. |

Congestion reports added 2.7 frames per request, of 15.7. Leases took 0.57. There were 120,000 links, of which 105,000 were leased and 43,000 led to the store; `store_db` and `price_db` had 34,600 of those.

The run does not separate the causes of the evictions. The catalog has 80,000 products instead of 50,000, the second zone adds copies, and the instance counts and budgets are those for 400,000 requests/s. The next runs should give `product_card` more memory and
instances, and then remove the second zone's share. The loss of a zone was not run at this size, and neither was a comparison of link counts with the last release. [A later entry](holiday-capacity.md) has those next runs.

## What failed

The first comparison used exact keys at the full rate per shop. It advanced by about 13 simulated seconds in 80 s, so the keys were merged and the rate lowered together.

## Not built

Uncacheable calls are still routed by key. A same-host instance would save at most the 0.12 calls per request to `sponsored`, and only about one gateway in nine has one on its host. A caller also cannot tell whether an uncacheable
handler makes cacheable calls that need the affinity.
