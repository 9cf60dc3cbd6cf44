# One limiter, relative to each endpoint's own latency

## Problem

With [a limit per criticality](criticality.md), nearly every error of a fault was a refusal. On 45 machines, the survivors of a zone's loss served 7,000 requests/s per zone
where they had served 12,000, with less CPU than before, and the returned zone's limits stayed at 4 to 15 for 100 s. The package had three limiters, 1,614 lines and 81 constants.

Measuring it on quiet cores showed what was *not* wrong: in a steady overload it kept the cores 90 to 94% busy at a read p99 below 100 ms. The faults were elsewhere:

- Its delay threshold was absolute. Where ordinary reads take 30 to 70 ms, it held the cluster well below its capacity.
- It began shedding after 1 s or 2,048 requests, and then refused the whole queue, although a request may wait for 2.5 s.
- Stalled reads freed their slots, and then all recomputed at once.

## Design

Each endpoint has one `ConcurrencyLimit`, which seeks a `LatencyTarget`. One rule connects the limits, and gives both criticality and fairness: an endpoint may have half
the slots of the heaviest congested one, times 16 per level. `QueuePolicy` sheds only after waiting has failed. [Overload](../docs/operations/overload.md) has the rules.

Deleted were the limiters per criticality, the isolation of endpoints, `BacklogLimit`, `SlowHostVote`, `OverloadDetector`, the threshold by link latency, and the host ids in notices.
About 1,150 lines and 61 constants remain, of which 23 belong to the three monitors. That is fewer, but not few.

## Real processes

`overload-small.yaml`: nine JVMs on four exclusive cores, the generator on two more, one run of each. The capacity is about 5,500 requests/s; successes exceed it because hits are nearly free. Without a proxy, no write failed in a step.
No request failed from 2 s after one. The p99 covers the whole step of 15 s, its first second included. The runs after the change precede the deferred notices and the warm-up rule below.

| Cells: successes/s, busy cores of 4, read p99 | Before (17a16431) | After (4550ead0) | After, six gateways, capacity about 4,500 | After, through HAProxy |
|---|---|---|---|---|
| 1.3 times | 6,132; 3.74; 99 ms | 6,348; 3.77; 76 ms | 5,375; 3.89; **193 ms** | 6,136; 3.77; 80 ms |
| 2 times | 8,267; 3.60; **426 ms** | 8,662; 3.78; 85 ms | 7,228; 3.83; 94 ms | 8,334; 3.74; **2.0 s** |
| 4 times | 14,501; 3.68; 84 ms | 14,764; 3.77; **138 ms** | 12,088; 3.88; **101 ms** | 8,199; 3.75; **5.0 s** |
| Refused after a cache drop at 60% | 3,543 | 1,235 | | |
| Refused after a 1.5 s pause of the leader, and of an instance | 0, 0 | 0, 0 | | |
| A cold start at 60% serves 90% from | **42 s** | **33 s** | **46 s** | **37 s** |

At 4 times, the median second's p99 is 77 ms; the first second has 379 ms, because the limit doubles until the first reports arrive.

**Through HAProxy, 2 and 4 times missed the targets:** 2.5% and 52% of the writes failed. The gateways did shed, and ran about 8,000 handlers a second throughout, but most of the latency was the generator's send delay (p99 1.2 and 3.1 s).
HAProxy had one thread and `maxconn 4200`, and shared the generator's two cores. By mistake, each generator thread could open 4,096 connections, and about that many requests timed out together twice.
The setup is the probable limit, but that is not shown. [A later run](#haproxy-on-cores-of-its-own) repeats it.

**The cold start misses its 15 s.** The cores are 88 to 99% busy while it refuses, so admission cannot fix it. The compilers of more than two JVMs per core are the probable cause.

The promise check's first phases are a cold start under about 1,500 open requests, here on six cores. They passed before. Without `CompilerMonitor` they had 7,799 refusals 15 to 23 s after the start:
all waiting gathered at the heaviest endpoint, its timeouts started shedding, and the clients' next requests kept that going. So the monitor is back. While it reports busy compilers, the minimum limit is 64 times as high,
and only a large queue sheds. One run of that passed, and so did one with a fixed minute in place of the monitor, which broke eight unit tests.

### HAProxy on cores of its own

Commit 970e53ad with a trace of checkouts compiled in, one run each. The servers had four cores and the generator six. HAProxy 2.6 had two more, two threads and `maxconn 9900`, and the generator at most 9,000 connections.
The machine's other cores were saturated.

| Cells: successes/s, read p99, failed writes | Direct | Through HAProxy |
|---|---|---|
| 1.3 times | 5,648; **541 ms**; 0 | 5,382; **541 ms**; 0 |
| 2 times | 8,325; 80 ms; 0 | 7,782; **246 ms**; 0 |
| 4 times | 14,485; **102 ms**; 0 | 12,755; **1,597 ms**; **10.5%** |

At 2 times, the proxy no longer costs any write. At 4 times, the first 2 s filled all 9,000 connections, because a surge may wait that long before shedding starts. HAProxy then used both of its cores, and the backlog in the generator took 10 s to drain.
From then on read p99 was 77 to 108 ms, as without the proxy. One gateway also reached its limit of 7,500 connections, because the servers had inherited the generator's limit of 10,000 open files. That explains the 803 broken requests; why the other writes failed was not traced.

**Both runs are worse than the table above until second 85.** The cold start still refused 5 and 15% at second 60, and the latency at 1.3 times stayed at its level until the load first fell. That fits item 5 below.
[A comparison under equal conditions](cold-start.md#the-cost-in-the-second-minute) did not reproduce that latency, but found that the postponed leader warm-up costs capacity in the second minute.

## Simulation

The storefront at scale 0.005 and 4,000 requests/s, on nine hosts of 5,000 packets/s with exact keys; one seed. Cells are refusals plus timeouts. The first six rows use the new admission package in otherwise unchanged code, a few commits before its final form.

| Overlay | Before | After |
|---|--:|--:|
| `fault-mix` | 10,449 + 843 | 4,526 + 25 |
| `paused-hosts` | 4,093 + 38 | 0 + 47 |
| `network-stall` | 2,267 + 122 | 514 + 7 |
| `lost-majority` | 45,757 + 2,966 | 48,538 + 841 |
| `surge` | 99,409 + 4,684 | 99,056 + 4,082 |
| `slow-leader` | 12 + 13 | **5,859** + 1 |
| `slow-leader`, with deferred notices and other changes up to 75694f61 | | 0 + 1 |
| `brownout-at-peak`, the same build, two gateways | 43,189 + 58,685 | 75,686 + 38,441 |
| `brownout-at-peak`, the same build, nine gateways | 36,403 + 13,988 | 316 + 128 |

With two gateways, the brownout's surge needs 5,000 packets/s of each gateway's host for HTTP alone, which is all that it has. No admission passes that, and 5.7% fail after the surge, against 3.2% before.
With nine, every error objective is met. At a tenth of the holiday peak, a zone's crash went from 330,000 refusals to 22, together with a change to lapsing leases.

## Each step

Refusals in two short scenarios of the same size, with a warm-up of 50 s. Each row includes those above it.

| Step | Cache drop | Zone pause |
|---|--:|--:|
| Before | 10,317 | 2,423 |
| A limit per endpoint; stalled requests keep their slots; target of twice the least latency plus 100 ms | 10,418 | |
| A request's share of a step is 1/limit, not 1/slots | 7,899 | 2,541 |
| No shedding for 5 s after a stall | 5,612 | 1,982 |
| A reported request is judged only by its latency | | 2,398 |
| Three times the delay during those 5 s | | 524 |
| **The target from the usual latency** | 2,888 | 535 |
| The final queue policy | 2,912 | 310 |
| Netflix Gradient2 0.5.4 in place of the limit (100 ms windows), with the final queue policy | 6,858 | 4,251 |
| Netflix Vegas, the same way | 17,512 | 11,202 |

So the library does not fit. It takes every rise of latency for a queue, and a cold cache or a failover raises latency without one. Its limit is also an integer, where 455 gateways need less than one each.

A delayed store leader gave 11,567, 0 and 1,727 refusals in three seeds, against 4,755, 0 and 0 before. A gateway's host stayed saturated by packets, of which each congestion notice was one.
Sending a notice together with its response gave 0 in all three. The state is bistable: a fourth run with an idle limit of 64 had 10,411.

## Wrong guesses

| Guess | What was seen |
|---|---|
| Stalled requests may free their slots, and reports can be counted when a request ends | In a cache drop, only the fast and unreported requests gave samples. The limits rose to thousands, and refusals from 12,199 to 31,056. |
| Newest first is always right while a queue grows | After a 1.5 s pause it refused 654 requests that arrival order served. Arrival order absorbs a deficit of 2.5 s of traffic, and newest first only a burst of 2.5 s. |
| A relative target makes a rule for new JVMs unnecessary | The promise check failed, as described above. |
| The geometric mean is the usual latency | Requests whose calls all hit pulled it to a few milliseconds, and the target to 30 ms on a network of 2.5 ms. |
| Eight slow answers at the minimum limit show that refusing is futile | One had started before the limit fell, and the target became 8.6 s. At 4 times the capacity, read p99 stayed at 430 ms, probably for this reason. The probe now lasts a second, after earlier requests have ended. |
| A queue that stops growing has clients that wait for their answers | It may be at a proxy's connection limit. In `CriticalityTest`, read p99 was then 2.3 s. |

## What remains, most valuable first

1. **A few saturated hosts make every gateway refuse.** On 45 machines, 3 to 7 hosts without an idle core caused 20% refusals of the large pages during a zone's loss, while the median host had 0.8 idle cores.
   Most pages need one of them, so a limit per endpoint cannot select. Either routing spills their excess keys to the next instance, or limits are kept per tenant.
2. **Checkouts wait behind reads inside the cluster.** After that fault, one service's queue delay was 1.5 s, yet under 1% of calls were refused there. `QueueDelayMonitor.isSheddable` spares requests that are older than the
   congestion, and it counts their wait for admission, so the whole backlog is probably spared. Frames now carry the criticality, and [a later change](critical-work-first.md) orders the queues by it.
3. The cold start needs less compilation, or a gradual share of traffic.
4. Nothing tests whether more concurrency yields more goodput, except the probe at the minimum. All instances could vary their limits in phase by the wall clock, and compare latencies. This was not built.
5. An instance that starts during an overload takes that latency as usual, and tolerates up to 200 ms until the overload pauses.
6. Once shedding has started, clients that send their next request at once keep it going for as long as the endpoint is congested.
7. A read that joins a running one still needs a slot.
