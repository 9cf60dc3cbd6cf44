# Placing processes on hosts

## Problem

On 45 real machines at 80,000 requests/s, hosts used 1.6 to 3.1 of their 4 cores, and the busiest set the capacity. The hosts of store leaders were the least
busy, and those of followers the most, so a failover went to a saturated host. Only 3% of the socket writes stayed within a host.

## The estimate

| Fault | Remedy |
|---|---|
| All instances of a service had one load; those of `product_card` really used 0.14 to 0.29 cores. | A sample with all keys follows the runtime's ring. |
| The warm sample had one shop, so caches that all shops share stayed cold: 5.3 exchanges per request, and 0.30 cores for a `ratings` instance that uses 0.09. | It merges keys, as the simulation does: 2.7 exchanges, and 0.09 cores. |
| Load was linear in calls, but a busy process shares its packets and wake-ups. | Both saturate. The constants were fitted to the CPU time of 304 real processes, to within 0.07 cores (root mean square), and then rounded. |

`basket_pricing` was still estimated at 0.2 cores instead of 0.45. The next real run was clean up to 114,000 requests/s, and then exactly its hosts saturated. **Wrong guess:** cached calls cost
more than assumed; 14 µs instead of 2 added only 0.05 cores. The sample of 25,000 requests holds about one price change, and merging shrinks a cart to a few items. A run's cost now comes from the
sample with all keys, and a result counts as invalid in proportion to the rows beneath it. That overestimates `category_view`, which errs on the side of slack.

## Keeping calls on one host

Cells are the estimated share of the calls between shop-keyed services that stay on one host.

| Option | 45 hosts | 400 hosts |
|---|--:|--:|
| Placement by load alone | 2% | 0 |
| A topology label in the runtime, on that placement. Not built; an upper bound: the host has *any* instance of the callee | 30% | 34% |
| **Placement by load and links, by simulated annealing** | 49% | 49% |
| Equal ordinals on one host, whatever the load | 58% | 56% |

A host runs 7 of 45 services, so a label finds no local callee unless placement has put one there. The [ordinal](key-ranges.md) already is the label: instances with equal
ordinals own nested ranges.

## Result

[Simulated](scale-simulation.md) on 45 hosts whose speeds differ by a factor of 2 (`--speed-spread 0.33`, key share 0.04, one seed). Which process gets a slow host is chance, and
differs between the rows. The last three include [routing by partition](routing-by-partition.md), which alone saves 0.07 writes.

| | Writes between hosts at 80,000/s | Read p50 / p99, ms | Refused at 130,000/s |
|---|--:|--:|--:|
| Before | 4.83 | 39 / 207 | 4.1% |
| The new estimate | 4.73 | 42 / 239 | 6.0% |
| Also links | 4.40 | 33 / 175 | 4.0% |
| Also a [least-requests balancer](slow-hosts.md#at-the-load-balancer) | 4.35 | 27 / 131 | 0 |

So a better estimate alone gains nothing on hosts of unknown speed. That row also pays for the followers' reserve, about 4% of the estimated load. The reserve is half of what
leading adds, because all of it would cost twice that; its gain in a failover was not isolated.

The annealer first put two gateways on each of half the hosts, which left the others with no load that a balancer can move. Gateways are now fixed, evenly. At full size
that put one beside each `auth` instance, at 1.69 times the mean load. With dedicated hosts and an even ring it is 1.13, and the busiest host sends 19,900 packets/s instead of 23,800.

**The price:** a paused host takes a shop's whole chain with it, so the substitutes are cold at every level. Failed requests at scale 0.05 on 23 hosts, 40,000/s, one seed:

| | Slow leader | Paused hosts | Network stall | No majority |
|---|--:|--:|--:|--:|
| Before | 6,103 | 1,811 | 15,425 | 347,142 |
| After | 4,834 | 12,861 | 19,797 | 348,236 |

In each pair the last error came in the same second, or one earlier.

## Cold caches

On [270 machines](slow-fleet.md#three-fifths-of-the-size), the hosts that refused calls were mostly those with a shop's whole chain from `product_card` to `store_db`. With warm caches that chain is nearly idle, but those caches were still filling, as they are after a zone's loss.
With zones, the estimate now takes a share of its totals from the cold sample. To choose it, a non-negative regression of the measured hosts on their services (correlation 0.68 to 0.77) predicted the fullest host of each placement. It ignores which calls stay on a host.

| Cold share | 0 | 0.1 | **0.2** | 0.4 |
|---|--:|--:|--:|--:|
| Cores in seconds 110 to 140 | 3.59 | 3.23 | 3.20 | 3.36 |
| Packets, 1,000/s, in those seconds | 28.1 | 27.2 | 25.1 | 24.8 |
| Packets in seconds 210 to 270 | 34.0 | 30.7 | 30.6 | 32.3 |

The 90th percentile hardly changes, so this is no cure for that run. It changes the benchmark's deployment, and not the product.
