# A few saturated hosts

## Problem

After a zone's loss on [45 machines](holiday-tenth.md), 3 to 7 hosts had no idle core, and every gateway refused about a fifth of the large pages. The aim was that such hosts cost only their excess, by routing or by selective refusal.
**That aim was not reached.** Four designs were built, and only a rule against the overshoot after a failover is in the product.

## Reproduction

    bin/simulate scale --zones 3 --zone-round-trip 2ms --real-time --no-check --cpu-steal --scale 0.1 --hosts 45 --shards 10 --key-share 0.04 --rate-factor 0.8 --seed 1 \
        benchmarks/workloads/{pullwick-peak,pullwick-holiday,pullwick-holiday-sizing}.yaml overlay.yaml

The overlay crashes zone 1 from second 300 to 316, and has ten times the catalog writes. It doubles the services with 30 instances, which would otherwise have one per zone and so no alternative. The runs had a trace compiled in.
Unless stated, the store replicas ignored their host's speed, for the reason below. The first runs had nine slow hosts in place of `--cpu-steal`, and ordinary replicas.

`--cpu-steal` is fitted to the steal time of [450 machines](holiday-full-size.md): a log-logistic ratio to the CPU time, and one host in 150 at a third of the speed. Its stall lengths are a guess, and the simulated round trips were not compared with the measured ones.

**The outcome is chaotic.** Without any rule, three builds failed 3.3, 4.2 and 5.8% of the first 10 s with seed 1, and two builds 2.5 and 0.05% with seed 3. One run therefore decides nothing unless it differs by an order of magnitude.

## What the traces showed

| Finding | Evidence |
|---|---|
| A new store leader on a slow host decides everything. | With nine hosts of speed 0.33 to 0.65, its loop was saturated for 4 s, and 8 to 48% of the first 10 s failed. Otherwise it was at most 0.3%. One leader at speed 0.33 never caught up, and 68% failed from 10 s on. Routing cannot avoid a leader. |
| The instances that could take a saturated one's keys are saturated too. | The median host was 60% busy, but nearly all hosts with a shop's chain were above 93% while the backlog ran. The idle hosts have no instance of those services. |
| A process's standing delay understates its queue. | On the slow host, calls had a transit time of 180 to 450 ms while the instances reported 2 to 45 ms. |
| The limits overshoot. | Fast requests raise them while the slow ones pile up. On 90 real machines, the gateways had 22,600 requests in progress after a zone's pause, and 1,600 before it. |
| The last errors come from one or two gateways. | Either its own host is slow, and the load balancer keeps using it because refusals are fast. Or it refuses most of `get_cart`, whose chain is on the slow host. |

## Moving keys

[The existing rule](slow-hosts.md) compares an instance with the caller's other calls, so it is blind where a caller has only one callee. In `ab2c603a`, a congestion notice also carries the callee's own delay, which lowers its share of the keys by 1 to 4 per second.
The cells are the errors in the first 10 s and from 10 s on.

| Design | Seed 1 | Seed 2 | Seed 3 | Seed 4 |
|---|--:|--:|--:|--:|
| None | 3.3 to 5.8%; up to 0.3% | 0; 0 | 0.05 to 2.5%; up to 0.2% | 1.5%; 0.8% |
| Reported queues move keys | 12 and 14%; 0.9 and 2.8% | 0.1%; 0.5% | | |
| The same, down to a share of 15 ms divided by the delay | 21%; 5.3% | 0; 0.3% | 4.0%; 0.1% | |
| The same as the second row, only to a second-best instance that reports no queue | 8.9%; 13% | | | |
| Only the existing rule, and only to a second-best instance that keeps all of its keys | 0.5 and 1.3%; 0.1% | | 1.8%; 0.2% | 14%; 20% |

A moved shop is cold at its new instance, which is as busy as the old one. With seed 1, a request took 3.9 to 4.4 calls instead of 3.7. Merged keys refill 25 times faster than real ones, so a real move costs more still.

Without a fault the design helps. In the warm-up's ramp with seed 1, no request failed instead of about 1,000, and the worst read p99 was 0.54 s instead of 1.6 to 2.3 s. With nine slow hosts at the full rate, 0.09% failed instead of 0.66%, in one run each.
It was removed because the callers beneath a gateway cannot tell that case from a zone's loss.

**Wrong guess:** the first two runs with it went from 48 and 9% to 0.3 and 0%. Their new leaders had happened to be on fast hosts.

## A higher latency target

A limit also falls where the latency does not depend on it, and then refuses nearly a whole endpoint to save 100 ms. `31d3d7db` allows 500 ms during a recovery, and while an endpoint falls behind a rate that it has recently served.

In one run at half the size above, with an earlier form of the condition, **43% of the first 10 s failed and 54% afterwards**, against 0.3% and none. Inner queues grew until leases were late, results stayed unsaved, and a quarter of the requests timed out.
In the model of `CriticalityTest` with 40 gateways at 1.3 times the capacity, it also raised the read p99 of single 5 s windows from about 70 to 490 ms.
Allowing 500 ms whenever under a third of an instance's requests are reported was tried only in the unit tests, together with a higher bound on the target, and failed three.

## Overdue requests

The higher target showed that long inner queues are the danger, so the [rule for overdue requests](overdue-requests.md) was measured again. Each cell has the lost checkout-seconds, and the errors in the first 10 s and from 10 s on.

| Run | Without | With |
|---|--:|--:|
| Half the size, at the full rate | 0.81; 3.4%; 0.32% | 0.70; 0.6%; 0.17% |
| Seed 1 | 0.72; 5.8%; 0 | 0.45; 0.6%; 0.02% |
| Seed 3 | 0.97; 0.05%; 0 | 0.91; 0.1%; 0.10% |
| Seed 4 | 1.16; 1.5%; 0.75% | **2.05; 9.7%; 1.9%** |
| Seed 1, with the last routing design | 1.07; 1.3%; 0.11% | 0.67; 3.3%; 0.24% |
| Seed 3, the same | 1.32; 1.8%; 0.17% | 0.77; 0.05%; 0.09% |
| Seed 4, the same | 1.09; 14%; 20% | 0.72; 4.4%; 1.2% |

It loses fewer checkouts in six of these seven pairs, and in the three earlier ones. It does not lower the errors from 10 s on. It is in the product because real machines showed the overshoot, and lost 2.0 to 2.4 checkout-seconds against a limit of 2.
The evidence is weak, and no real process had run the rule when it was chosen.

## Without a fault, and the return

These runs are of the product without that rule, and their replicas have their host's speed.

| Scenario | Seeds | Errors | Read p99, ms |
|---|---|--:|--:|
| The full rate, for 10 s after the warm-up | 1, 2, 3 | 0.17%, 7.4%, 0 | 258, 2,916, 184 |
| The 43 s after a cold return, at 80% of the rate | 2, 3 | 0, 0.15% | 214, 255 |

Seed 2 had two elections during its ramp, and was still working off their backlog. In the sampled seconds of the return with seed 3, only the gateway on the slowest host refused.

## Zones that were marked as impaired

On 450 machines, processes marked a zone as impaired 19,500 times without a zone fault. In the logs of a third of the hosts, 95% of the marks were for another zone than the caller's, and 89% were in services that have no table.
Their only links to that zone probably led to the replicas of the overloaded shard with the cache overrides, and the marks came in bursts across the cluster. The rule was left as it is.

## What remains, most promising first

1. Keep leaders off slow hosts, or take such hosts out of service.
2. Spread the shops' chains over more hosts. No routing rule can use a host that has no instance of the service.
3. Limit the calls that a gateway has outstanding at each instance that it calls. A view's instance stands for its shops' chain, so this would hold back only those shops, before any work is spent. It was not built.
4. Let the load balancer repeat a refused request once at another gateway, which would hide the refusals of a single slow one. It was not built.
5. Shed inner calls by their transit time instead of the standing delay.
