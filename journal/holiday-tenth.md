# A tenth of the holiday peak on 45 machines

## The question

On one machine, [a paused zone](zone-faults-measured.md) failed 5 to 13% of the requests, and 2 to 12% after its return. That run cannot say how much of this belongs to the product.
Its 162 JVMs shared 24 cores, so their compilers never finished, and its network had neither delay nor a cost per packet. It stored almost no rows. The simulation has a network, but it
charges nothing for the default codec, and its replicas restart without reading any row. Only separate machines can answer these:

1. With 8 million stored rows and the default codec, do 45 four-core machines serve 60,000 requests/s within the latency limits? If not, what is the bottleneck?
2. What do a zone's pause and crash cost when the survivors have cores to spare, and what do they cost at the peak?
3. How long do loading and counting the rows take? The run at full size pays for that on ten times the machines.

A smaller cluster would not do: with three zones every service has at least three instances, so below a tenth most processes would be nearly idle, as on one machine.
The plan is one run of seven minutes on 45 servers, five generators and a coordinator.

## First run

Commit `6bb4b4c9`, one run, 40 core-hours. The command is that of [Availability zones](../docs/operations/zones.md), with `--generators 5` and an overlay in place of the zone's loss. The overlay
ramps to 36,000 requests/s (60%) by second 130, pauses zone 2 at second 170 and kills zone 1 at second 225, each for 25 s. It then ramps to 60,000 by second 335, and pauses zone 0 at second 385.
The feed follows the same ramp. All 8,774,054 replies were checked, with no violation, and all 8 million rows were present at the end. **None of the 21 objectives was met.**

The machines were shared virtual machines with a round trip of 2.4 ms. At 36,000 requests/s the hypervisor took 0.01 to 2.3 of a machine's four cores (nine machines lost more than 1.3),
and the network's user-space tunnel took about one core at 14,000 packets/s.

| Seconds | State | Errors | Read p50 / p99, ms | Lost checkout-seconds |
|---|---|--:|--:|--:|
| 150 to 169 | 36,000/s | 0.37% | 41 / 477 | |
| 180 to 195 | A zone is paused | 58% | p99 1,917 | 13.6 |
| 195 to 224 | It has resumed | 34% | p99 1,196 | |
| 235 to 250 | A zone is dead | 45% | p99 516 | 7.9 |
| 250 to 310 | It restarts | 31% | p99 655 | |
| 355 to 385 | 60,000/s, not yet recovered | 36% | 74 / 786 | |
| 395 to 407 | A zone is paused at that rate | 79% | p99 1,778 | 13.1 |

Loading the rows took 53 s, at 15,000 puts/s per shard. Reading and counting them afterwards took less than 30 s.

### What it showed

I had expected separate machines to do better than one, because the survivors would have idle cores. They did much worse, for reasons that neither one machine nor the simulation shows.
Every process's metrics were recorded every 10 s.

| Finding | Evidence |
|---|---|
| **A leader's failure costs time in proportion to the caches.** | The survivors held 11 million results. In the 20 s after the pause they resumed 6.3 million results and moved 1.5 million store entries to new leaders. Event loops stalled, a request took up to 91 frames, and 39,000 calls a second timed out. Small clusters and merged keys have far smaller caches. |
| **Admission kept refusing after that.** | From 15 s after the pause, each surviving zone served 7,000 requests/s where it had served 12,000. The gateways' median limit was 20 to 39, and that of a restarted zone stayed between 4 and 17 for 80 s. |
| A refusal looks fast to the load balancer. | The restarted zone got its share back although it refused most of it. |
| Leaders collect in one zone. | The zones led 4, 4 and 2 shards at the start, 8, 0 and 2 after the crash, and 0, 7 and 3 after the next pause. None moved back. |
| Real caches do not become warm in minutes. | After 160 s, 78,000 results a second were new, and a request made 5 remote calls. The simulation, whose merged keys fill 50 times faster, gave 3.2 calls and a read p99 of 123 ms at 60,000/s. |
| The budget for dependencies is the first memory limit. | `product_card` had filled its 128 MiB by second 150, and five more services by second 380. The median host used 4.4 of its 16 GiB. |
| A request takes 1,900 µs of CPU time in the JVMs. | Profiles of 85 processes at second 350: Jackson 13%, determinism checks 11%, the handlers' own work 10%, the protocol 10%, the JIT compilers still 9%, `send` 7%, the collector 6%, Raft 5%. |

## Loading the rows

| Option | Outcome |
|---|---|
| Restore a generated backup | Not built. The harness would have to repeat the backup format and the rows' stamps. |
| Write them as part of the workload's traffic | Not built. The history would hold 80 million puts, and a put of an unchanged value stores nothing. |
| **The tables' services put them through the store's API, before the traffic** | Chosen. The rows get the stamps and the routing of real writes. |

Sending 80 million final rows to the coordinator would take about 10 GB. Each leader therefore compares its loaded rows with their initial values, sends only those that differ, and counts the rest.

## The question for a second run

The first run led to four changes: leases [lapse during a failover](failover-without-suspension.md), admission has a new limiter, a failed zone no longer stops the hits of the others, and the fleet is
sized by its cached load. Each was tried only with small caches or in the simulation, which had both missed the first run's failure. Do they hold with 10 million results and slow hosts, and what is the next limit?
The cluster and the faults are the same. The first fault comes 30 s later, after 4.5 million requests.

## Second run

The code of `7d1094f6`, with `pullwick-holiday-sizing.yaml`, one run, 41 core-hours. The ramp reached 36,000 requests/s at second 115 and 60,000 at second 370. The faults came at seconds 200, 255 and 425.
All 14,178,794 replies were checked, with no violation. Two of the 21 objectives were met. The machines were new ones, and the hypervisor took a median of 0.3 and up to 2.7 of their four cores.
**The run does not separate the four changes, and the sizing is a change of the deployment, not of the product.**

| State | Errors, first run | Second run | Read p50 / p99, ms | Lost checkout-seconds, first and second run |
|---|--:|--:|--:|--:|
| 36,000/s | 0.37% | 0.12% | 11 / 307 | |
| A zone is paused, from 10 s on | 58% | 21% | p99 2,851 | 13.6, 8.1 |
| It has resumed | 34% | 6.9% | p99 668 | |
| A zone is dead, from 10 s on | 45% | 19% | p99 1,966 | 7.9, 6.2 |
| It restarts | 31% | 4.9% | p99 672 | |
| 60,000/s | 36% | 0.098% | 29 / 514 | |
| A zone is paused at that rate | 79% | 56% | p99 778 | 13.1, 10.7 |

The latency during an outage rose, because requests now wait where they were refused. In the last 5 s before the third fault, 60,000 requests/s had no error, a read p50 of 16 ms and a p99 of 195 ms, on 68 cores
of JVM time (1,140 µs per request). The caches were still warming.

Elections took 0.6 to 0.9 s, and the first two faults suspended at most 150,000 results where they had suspended millions. What remains, by its share of the errors:

| Limit | Evidence |
|---|---|
| The lost zone's shops are cold in the survivors, and a few hosts saturate. | New results rose from 55,000 to between 78,000 and 123,000 a second, on two thirds of the hosts. The median survivor had 0.8 idle cores, and five or six had less than 0.4, through steal or a busy shop. |
| Admission answers a saturated host by refusing at every gateway. | A limit belongs to an endpoint, whatever instances its request needs. `get_cart` had 40% of the refusals. |
| Checkouts wait behind the reads that the failover held back. | Those reads start together, and `product_card` had a queue delay of 1.5 s. |
| Leaders still do not return. | The zones led 8, 0 and 2 shards after the crash, so the last pause took eight shards. It outlasted the lapse, and 33,000 results a second were then recomputed for lost links. |
| A resumed zone returns slowly. | 2.5 million results were suspended 5 s after it resumed, and it served 40% of its share after 30 s. |

For the run at full size: starting took 75 to 90 s and loading 55 s, so about 2.5 minutes precede the traffic. The first fault should come after at least 60 million requests, or it measures a cold cache.
Pause or kill one zone per run, because the first loss leaves the leaders uneven.
