# Admission control

## Problem

The first design shed locally: an entry service when its own queueing delay stayed above 5 ms, and any other service when its
workers were 100 ms behind. `no-reuse` on a CPU-starved machine showed congestion collapse. The gateways are light and saw no
delay, so 15,000 requests were in flight, deep services shed calls that had siblings, and for up to 10 s at a time **no** read
succeeded while the cluster ran 120 to 240 handlers per success.

## Options

| Option | Outcome |
|---|---|
| Local shedding only (`d429f5a`) | The collapse above. Its 5 ms threshold also refused 33,000 requests of a closed-loop client during JIT warm-up. |
| Limit concurrency by end-to-end latency | Not built: a handler that waits 700 ms, or a write that waits out a lease, would look like overload. |
| **A congested process notifies the entry service, per request** (`f607e82`) | Chosen. Only the entry service sheds, before any work is spent. |

The notice is an interim response that each caller forwards at once, so it arrives before the slow response does. It belongs to a
request and not to a link, so a cycle of services cannot keep it alive. The limit falls only if 30% of an endpoint's requests are
reported, so that one slow instance among hundreds does not throttle every gateway.

Successful requests per second of `no-reuse` with stepped rates, 11 processes on 4 cores of a quiet machine; ranges of 5 s
intervals in one run each. The collapse was seen on another machine, so there is no like-for-like row for the first design.

| Offered | 6,000 | 12,000 | Errors in the 5 s after a drop to 3,000 |
|---|--:|--:|--:|
| `off` | all | 6,100 to 6,500 (last 15 s) | 0.5% |
| `strict` | all | 5,500 to 7,600 | 0.3% |

`pullwick-peak` on a busy shared machine, where it got 10 to 15 cores, delivered 25,000 to 33,000 requests/s of about 40,000 offered,
and 20,000 to 34,000 of 60,000. After every cache was dropped at 18,000 requests/s, errors fell to 8% within 20 s; other load
then took the cores, so that run does not show a full recovery.

## Cold processes

With six new JVMs on one core, 40% of only 28 requests a second were refused, and four benchmark tests failed on a two-core
machine. Class loading looks like congestion, and refusing requests does not relieve it. Each entry endpoint now admits its first
200 requests regardless. A higher minimum limit would have had the same effect, but it multiplies by endpoints and gateways and
would lengthen every queue under real overload.

## Open

Throughput holds, but latency does not: admitted reads took 200 to 550 ms at the median at twice the capacity. The 20 ms threshold
applies per hop, in both directions. A lower one refuses requests during warm-up and on noisy machines.

## Second design

The first one throttled for latency (a gateway whose packets were delayed by 200 ms), refused one bulk read on an idle cluster, and
admitted 200 requests per endpoint into a cold one. Priorities that every hop honours, as in DAGOR, were considered and not built:
they control a rate, which reacts more slowly than a concurrency limit when capacity falls tenfold.

| Step | What was seen |
|---|---|
| A request counts only if it met a queue *and* is slow. The top source of reports is ignored. A link is congested only while its round trip grows. Calls of a request older than the congestion are never shed. | A cold cluster on 8 cores read 100,000 keys in 1.4 s. A later build failed no request with one of two gateways delayed by 200 ms. |
| Baseline: the mean latency of unreported requests. Threshold 10%. (`2e7bd30`) | Too lax: under CPU contention unreported requests are slow too, so the baseline followed the queue. Read p99 was 120 to 800 ms with few refusals, on a loaded machine. |
| The same commit, with a waiting queue of 256 | Too strict elsewhere: on a quiet machine `diamond-race` refused 15% of its reads with 6.6 of 24 cores busy, and `hot-item-burst` 43% of its burst. |
| A baseline that rises over 6 s, weighted by latency. Old unreported requests free their slots. Overload is transient until 8,192 wait, or one has waited 3 s. (`2e9eec8`) | Neither workload refused anything, on a quiet machine. But at 80,000 requests/s the storefront refused nothing for 15 s, at a read p50 of 2 to 4 s. The likely cause: the generator's 50,000 connections kept five queues just below their bound. |
| Unanswered requests count by their age only while nothing is answered | Before this, on three busy cores, a shard without a majority made gateways refuse 63% of all requests: those that waited for it had also met a queue. |
| The queue must become *empty* within 3 s, as in CoDel | The present design. |

Refusing the whole queue at first counted against the endpoint's share. The rule against starvation then admitted everything for a
second, which ended the sustained state. `EntryAdmissionTest` found that.

The price of refusing no burst is that sustained overload starts with about 3 s of high latency. 
The goal of a read p99 of 100 ms at twice the goodput is **not shown**. The only run of the last step was on 7 cores of a machine with a
load average of 50 to 76, with one generator core that could not hold its rate. Offered up to 24,000 requests/s, the cluster delivered 11,000 to
16,000, but its read p50 alternated between 40 ms and 1.2 s, which suggests that it kept returning to the transient state. Sustained
overload therefore now lasts 5 s instead of 1 s; that change is not measured. The same run had no errors from 45 s after a cold start
under rising load, against 30 s for `2e7bd30`. On a quiet machine `2e9eec8` needed 25 to 30 s, while the compilers ran.

## Third design: admit by what the cluster completes

On 400 machines the second design refused 110 requests while 322,000 timed out. Its floors (1,024 per gateway, then 32) multiply by 455 gateways, it saw a network
queue only while that grew, and its latency baseline learned a standing queue as normal. It had seven classes, and its test had been given 100 times the load.

### Options

| Option | Outcome |
|---|---|
| Limit only the requests that are known to be in a queue | Not built. Between an admission and its report, 455 gateways admit seconds of cold work. |
| Sum each request's queueing along its critical path | Not built. A cold page takes the maximum over 100 calls, so noise on a healthy cluster looks like overload. |
| Measure link queues with pings | Rejected by calculation: 338,000 links at two pings a second are a third of the cluster's packets. Responses carry their service time instead (`9f21472`). |
| A limit per endpoint | Dropped. At full size an endpoint has under one request in progress per gateway. One FIFO queue also gives equal success shares, so the rule against starvation, which admitted beyond capacity, went too. |
| Netflix's `concurrency-limits` 0.5.4 (`1ee45fa`) | Below. It judges by end-to-end latency, which here varies a hundredfold between a hit and a cold miss. |
| **One limit that stays near the concurrency in use, and seeks 40% delayed requests** (`2ad0461`) | Chosen. |

### Each rule alone

`bin/simulate scale` at scale 0.005 with twice the instances, 18 hosts of 4,000 packets/s and exact keys, at that comparison commit. One run has an `auth` host delayed by 150 to 250 ms, three times
the traffic for 10 s, a shard without a majority for 4 s, and a drop of every cache. Cells are two seeds.

| Variant | Refused in all | Failed late in the surge, % | Failed after the drop, % | Read p99 after the drop, ms |
|---|--:|--:|--:|--:|
| **All rules** | 17,298, 16,839 | 0, 0 | 4.2, 4.0 | 663, 942 |
| Netflix Gradient2 (100 ms windows) | 117,525, 142,888 | 54, 77 | 16, 14 | 428, 411 |
| Netflix Vegas | 332,094, 337,832 | 73, 80 | 68, 71 | 270, 270 |
| A fixed stall timeout of 300 ms | 29,115, 71,281 | 13, 59 | 5.0, 4.9 | 638, 585 |
| No [write batching](write-batching.md) | 34,416, 27,624 | 0.4, 0.1 | 11, 9.5 | 1,433, 1,884 |
| No exclusion of one slow host | 18,222, 19,526 | 0, 0 | 4.6, 5.3 | 585, 540 |
| Slots never time out | 18,785, 16,976 | 0, 0.3 | 4.9, 3.9 | 626, 868 |
| No reports of transit time | 13,558, 14,777 | 0, 0 | 2.3, 3.0 | 1,097, 1,261 |
| No reports of standing delay (then from 3 ms) | 11,872, 13,591 | 0, 0 | 1.5, 2.4 | 950, 1,073 |
| No minimum age of 20 ms | 16,385, 17,091 | 0, 0 | 3.7, 4.1 | 872, 737 |
| An idle limit of 1,024 | 15,352, 15,157 | 0, 0 | 3.2, 3.1 | 1,003, 1,155 |
| Full steps at once | 15,599, 13,866 | 0, 0 | 3.3, 2.5 | 802, 1,458 |
| Target 25% | 18,677, 19,254 | 0, 0 | 4.8, 5.2 | 520, 540 |
| Target 60% | 14,194, 14,157 | 0, 0.7 | 2.6, 2.3 | 1,056, 933 |

Diversion to cold instances and packets are the large effects. The signals trade refusals for latency, and the standing delay was too sensitive, so it is now 10 ms. The minimum
age, the slot timeout and the host exclusion change little here; they stay because `AdmissionControllerTest` needs them for slow handlers and a failed dependency. Local shedding
and the cluster-wide minimum changed almost nothing with ten gateways and no worker threads. The rule on mean loop delay was deleted.

### Wrong guesses

| Guess | What was seen | Change |
|---|---|---|
| Any slow call is a report | On 45 machines, one gateway whose host had lost 1.4 cores refused 0.5 to 2% of all requests. | A process reports only while most of its calls are slow, and not for its own clients (`28de7c2`). |
| 40 ms of transit time suits every network | On one machine, `no-reuse` at three times its capacity had a read p50 of 300 ms; the second design had 80. | 15 times the link's latency (`a57d2f7`): p50 57 ms and p99 about 110 ms, against the second design's 170. |
| A stalled link is always overload | One paused leader made a gateway refuse 88% of its requests, hits included. | It counts as one slow host (`516cdab`). |
| Reads that wait for a lease are no load | With lapsing leases they freed their slots, and then all recomputed at 120 calls each. | They keep their slots, and do not move the limit. |
| A few samples are enough | At full size, a dozen simulated gateways stayed below a limit of 1 at 30% delayed requests, and 1 to 4% were refused for good with retrying clients. | A fall needs one standard error more than the target, and the additive increase is 0.25 (`1567f24`). |

Open: with two saturated gateways (`hotel-reservation` on five cores, 40,000 requests/s offered), it delivers about 25,000 requests/s where the second design delivered 20,000, but at a read p99 of 300 to
1,400 ms instead of 130. These were different machines. Refusals cost the gateway's own loop, which its limit does not bound. On six cores, which neither design copes with, `diamond-race` refused 43% against 20%
(`59406f9`): a delayed request with a slow handler keeps its slot for its whole second.
