# A returning zone gets what it proves

## Problem

On [45 machines](holiday-tenth.md), 5 to 7% of the requests failed while a zone returned, and a [full-size simulation](holiday-capacity.md) failed 58%. Both windows began while the survivors were still refusing
(19 to 21%, and 37%), so much of that was the loss and not the return. The question was what the return adds.

## Method

`bin/simulate scale --zones 3 --zone-round-trip 2ms --real-time --scale 0.036 --hosts 9 --shards 3 --rate-factor 0.25` with the holiday workload and its sizing, which is 5,400 requests/s. Zone 1 is away from second 250 to 275.
Each row is one run with one seed, without the checker. A tenth of the size at key share 0.2 was started and abandoned: it had simulated 90 of 400 seconds after three minutes on a busy machine.

**No run reproduced failed requests during the return.** They showed how the zone harms the others before it has any client.

| Finding | Evidence, or how it was found |
|---|---|
| The replay's minimum rate saturates a cold zone. | A cold read makes about 50 calls, so 100 a second per gateway exceed the zone's whole usual load. Its hosts were 100% busy for 12 s. At key share 0.3 and host speed 0.55, 52 links were late and writes waited up to 1.3 s for its grants. |
| That load then lands on the survivors. | A caller that finds its own zone's instance late sends the call to another zone. A tenth of the bytes crossed zones for 30 s, and a survivor's CPU use rose by 12%. |
| The timeout made gateways ready without proof. | Cold reads exceed 50 ms on this network even on idle hosts. One gateway of five became ready only at its 60th second. |
| The balancer's ramp ran on the clock. | From the code: it began with the first ready gateway, and had ended when the others timed out together. A refusal did not slow it, and lowered the zone's outstanding requests. |
| Only one survivor's tenants were replayed. | From the code: every gateway chose the first established witness, and those were listed by zone. |

## Changes

| Change | Rejected |
|---|---|
| The replay has at most as many reads outstanding as its rate needs if they are timely: five at the minimum, where it had 256. | A lower minimum rate. Cold reads are late at any rate, so the replay would stay there, and compile nothing. |
| The latency limit doubles every 15 s, and there is no timeout. The share of failed reads is compared with the source's. | Never relaxing the limit, which keeps a merely slower gateway out for good. A fixed share of failures, which keeps capacity away from an overloaded cluster. |
| The balancer's ramp follows the zone's share of failed requests, against that of all zones. It is capped by the ready gateways, and scales the bound on outstanding requests. | Repeating a refused request elsewhere, which HAProxy can do only within one backend. Feedback for all zones at all times, which would send an overloaded zone's users to cold caches. |
| Each gateway begins its list of witnesses at another position. | A header that marks a displaced tenant, so that only those are replayed. Not built; see below. |

## Figures

A crash, at key share 0.1 and host speed 0.6. The second column also has three unrelated commits. No request failed during either return, so the balancer's feedback did not act, and **its gain is not measured**.

| | Before (`99afa1ce`) | After |
|---|--:|--:|
| Write p99 in the worst 4 s of the return, ms (130 before it) | 499 | 301 |
| Read p99 in the worst 4 s, ms | 119 | 100 |
| Read p99 of the 85 s, ms | 93 | 86 |
| Bytes that cross zones, at most | 10% | Under 0.5% |
| The zone's cores in the first 8 s, of 12 | 10.8 | 7.0 |
| The last gateway is ready after | 60 s, by the timeout | 37 s |

A paused zone, at key share 0.3 and host speed 0.55, returned without an error and was ready after 10 s before these changes.

Real processes, one run: `ticket-sales.yaml` at 6,000 requests/s, with 45 JVMs in three zones of three cores. A zone was dead for 15 s and ready 57 s after its restart. No request failed from the restart until 70 s after it was ready,
and read p99 was 28 ms over that time and 53 ms in the worst 5 s. All 1,221,331 replies were checked, with no violation. There was no such run before the changes; [an earlier one](zone-fault-timelines.md#results) on another graph took 75 to 105 s to be ready.

## The gateway's own limiter kept it out

In one real run on 90 machines, a zone resumed after a pause of 22 s. All 30 of its gateways were warming up 20 s later, 20 after 30 s, and 7 after 100 s. Those became ready only when the traffic ended.
Their sources stayed the same until the next fault, and no callee refused their calls. **Their own admission control refused the replayed reads, and the replay counted each as a failure**, for which its tolerance never grows.

| Seconds 305 to 315, means per gateway | Gateways | Requests/s | Refused/s |
|---|--:|--:|--:|
| Warming up | 7 | 114 | 20.1 |
| Ready, in the same zone | 23 | 1,348 | 0.5 |
| In the other zones | 60 | 1,484 | 0.8 |

The refusals held the replay near its minimum rate. Five gateways that had refused reads passed the proof anyway, and within 10 s they refused none, at 600 to 1,300 requests/s. So the refusals did not predict how a gateway would serve.
The likely loop is that reads of cold callees exceed the limiter's latency target, in a cluster that reports congestion, and that 100 reads a second never warm those callees. The run has no figures per endpoint to confirm that.

`ReplayAdmissionTest` joins the real limiter to the replay. One read in five is slow and reported, and no callee fails. It shows the same state: about 120 reads a second, of which 13 to 19% are refused.
Twelve combinations of latency, seed and the source's late share ran once each.

| Option | Result |
|---|---|
| No change | Ten were not ready after 600 s. The others took 61 and 69 s. |
| **A read that the gateway itself sheds is late, and the tolerated excess of late reads doubles with the latency limit, up to the existing half.** | All were ready, after 19 to 44 s if 30% of the source's misses are late, and after 52 to 74 s if none is. |
| The replay bypasses the limiter. | Not built. Nothing would hold back the replay of a whole zone in an overloaded cluster, once its latency limit has grown. |
| The timeout returns. | Not built. It also admits a gateway that fails every read. |

A second real run without the fix had 270 gateways and was overloaded. 45 of the zone's 90 were warming up after 100 s. They refused 58% of their reads in seconds 305 to 315, and the other zones' gateways 72%, but
the baseline is the source's mean since the replay began, and each step of 250 ms must pass. That run showed a flaw in the first version of the fix (`84df7ce5`): if the source refused half of its reads, a gateway that refused all of them would have passed.
The excess of shed reads now counts as a share of those that the source answers.

The cost is that a gateway can become ready although it answers only half as large a share as its source. The fix has not run on real machines, and whether it suffices in such an overload is unknown.

## What remains

- Until about 20 s after that zone resumed, a gateway answered fewer than 20 requests a second on average. In the second half of that time, more reads waited for admission than ran, and they count against the replay's outstanding reads. The fix does not shorten that phase.
- Two thirds of the replayed reads belong to tenants that will not come to the zone. They fill its caches and cost the leaders reads. Only the balancer knows a request's home zone.
- The ramp reacts to failures and to the mean latency, not to the 99th percentile.
- Other load balancers have no such feedback, and rely on the replay alone.
