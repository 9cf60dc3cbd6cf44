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
