# What the recovery from a fault waits for

**No run met all limits of the zone faults or of the churn.** `pullwick-faults.yaml` met all 16 objectives in its one run. No run had a violation.

## Method

The runs had a virtual machine with 32 cores to themselves, though not the same one, and its host had other tenants. A script read each thread's CPU time every 2 s. The commands are those of `measure-speed.sh` (`zone-faults` at 9,046 requests/s,
`instance-churn`, `instance-faults`). Only runs 5 and 7 lasted until the crash. Every run is listed, and no build ran three times, so **no difference between two rows is an established gain or loss.**

## Zone faults

A pair is the read p99 in ms and the errors in percent. A fault's cell has the lost checkout-seconds, the outage from its tenth second, and the return. Bold values miss their limits.

| Run | Build | Steal, s | Before | Pause | Slow | Partition | Leaders lost in it |
|---|---|--:|---|---|---|---|--:|
| 1 | `45d88f91` | 410 | 47, 0 | 0.51; 47, 0; 99, 0 | **5.39**; **668, 9.5**; 90, **0.3** | **2.01**; **1,090, 3.4**; **360, 0.94** | 3 |
| 2 | `a65fa3d3` | 1 | 21, 0 | 0.25; 26, 0; 35, 0 | 1.56; 57, 0; 51, 0 | 1.57; **1,663, 1.2**; **158**, 0.04 | 4 |
| 3 | About `38af35c4`, without paced polls | 1,105 | **1,532, 56** | Overloaded throughout | | | 4 |
| 4 | The same, with C2 at nice 19 | 162 | **1,679, 30** | Overloaded throughout | | | 4 |
| 5 | `95f8a26a` | 47 | **279**, 0.03 | 0.25; 90, 0; **107**, 0 | **3.40**; **122, 0.12**; 46, 0 | **3.00**; **1,425, 22**; **160, 0.85** | 5 |
| 6 | Slightly later, with a trace | 3 | 34, 0 | 0.38; 43, 0; 35, 0 | 1.70; 46, 0; 46, 0 | 1.29; **106, 0.69**; **108**, 0.09 | 4 |
| 7 | `40cf9616` | 9 | 69, 0 | 0.25; **146**, 0; 68, 0 | **6.52**; 94, **0.3**; 36, 0 | 0.29; 78, 0.06; **122**, 0 | 3 |

The crash met its limits in both: 0.26; 68, 0; 28, 0, and 0; 38, 0; 25, 0. In run 7, writes took up to 5 s in the slow zone's first five seconds; that was not traced.

| Finding | Evidence |
|---|---|
| The survivors lack CPU time. | Event loops and handlers use 12 to 13 cores before a fault, and two zones have 16. In the 6 s after a fault, the compilers take another 6.5 to 8.4 cores of all three zones, and 4.5 in the next 8 s. That holds for the third fault too. |
| The partition is the third fault, and finds most leaders in one zone. | The pause loses one or two of the five leaders. By the order of succession, three more then move to zone 2, and none has returned 35 s later. |
| One survivor takes all of those leaders. | Zone 0 won all 27 elections of the seven partitions, also against preferred replicas in zone 1. The crash divided them as intended. The cause was not found; a later log wins over the order. |
| The read p99 before any fault follows the [leader warm-up](leader-warm-up.md). | When the last of the 25 replicas finished it at second 50, 135, 232 and 251, that p99 was 21, 34, 279 and 69 ms, and C2 used 1.2, 2.5, 4.1 and 3.3 cores. `873293dc` and `47c3b941` postponed and stretched the warm-up, and lie between the builds of [the suspected regression](final-figures.md#the-last-build). This is a correlation: a slow machine also delays the warm-up. |
| Admission limits overshoot. | In run 6, the survivors' gateways had limits of 1,000 to 22,500, and most had 2,000 to 3,000 requests waiting, 2 to 6 s after the partition. |

The regression of the partition was not confirmed: the old build failed it too, but with heavy steal.

**What failed.** C2 at nice 19 after a process's first minute left the loops more of the cores, but a JVM then needed up to 578 ms to reach a safepoint, against 241 ms in run 3. **Wrong guess:** the load balancer's ramp still kept the previous zone's users
away when the next zone failed. The zones used 6, 5 and 5 cores by then.

## Instances

| Workload | Build | Read p99 (limit 50) | Write p99 (100) | Slowest write (500) | Errors (0.1%) |
|---|---|--:|--:|--:|--:|
| `instance-churn.yaml` | `a65fa3d3` | **342** | **148** | **827** | 0.035% |
| | `95f8a26a` | **137** | 77 | **987** | 0.069% |

The limit allows 0.4 s of slow reads in the 40 s. The kill of `stock` alone has two seconds with a read p99 of 0.5 to 1.8 s, and the slowest write. Its [witness](exit-witness.md) suspends every page of its shops at once, and those pages are computed again
although their inputs would resume unchanged. Letting such a read wait for the resend of its suspended inputs is the next thing to try. The other kills and the gateway's return add a second or two each, with a p99 of 0.1 to 0.6 s.

In `pullwick-faults.yaml`, a kill delayed writes by at most 332 ms, and a pause or partition by 1,098 ms. **The slowest, 2,556 ms, came in the first two seconds in which an instance sends everything 800 ms late.** The simulation shows the same. By the arithmetic, such a write runs on that instance,
which sends its store call and its reply late, and also waits for that instance's lease: 2.7 s at most. Later writes go elsewhere, and waited at most 1,016 ms. So one lease bounds the wait for a holder, and not a write that the slow process itself executes.

## Slow hosts in the simulation

    bin/simulate scale --real-time --no-check --zones 3 --zone-round-trip 2ms --scale 0.1 --hosts 45 --shards 20 --key-share 0.04 \
        --cpu-steal --slow-host-share 0.06 --host-speed 0.55 --seed 4 benchmarks/workloads/pullwick-{peak,holiday,holiday-sizing}.yaml overlay.yaml

The overlay ramps to 36,000 requests/s, with a warm-up of 220 s. At `--host-speed 1` nothing failed, because the model charges about a third of a real request's CPU time. At 0.55, the first build failed 0, 17 and 16% with seeds 1, 2 and 4.
The table has the errors of seconds 225 to 235 on a later build, with the number of elections.

| Variant | Seed 2 | Seed 4 |
|---|--:|--:|
| The product | 1.1% (0) | 24% (3) |
| A stalled or late instance keeps its calls while it answers | 37% (9) | 24% (4) |
| It keeps them only instead of another zone | 9.3% (3) | 46% (8) |
| Followers never replace a leader that is merely slow | 1.3% (0) | 5.8% (0) |

The outcome is chaotic, but all five runs with an election failed more than the three without. The first election came 1 to 3 s after the hosts became slow, so it was the rule for round trips above 0.3 s. That rule stays, because a slow zone needs it,
and the two runs on 45 real machines whose logs I read had no such election. It is the first suspect if a larger run has them.
