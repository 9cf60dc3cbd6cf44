# Criticality, and overload that costs only the excess

## Problem

With the [third design](overload.md), a storefront with two gateways failed 81 to 100% of its requests at 1.3 times its capacity, with few refusals and idle cores.
On another graph, twice the capacity refused 67% of the writes and 17% of the reads. After the loss of a zone, stalled requests held every slot for 2 s.

## Method

All figures are single runs on a machine with a load average of 40 to 60. **The same cluster's capacity drifted by a factor of two within minutes,** so compare only
large differences, or rows of one interleaved run. Nothing was measured on a quiet machine.

The *small cluster* is `ticket-sales.yaml` with its inner services merged into two processes, two gateways and one shard: seven JVMs on three cores, with a timeout of 2 s. Its account
page is uncacheable and costs 400 µs, and 8% of the requests are writes. An open-loop client in C drove it from a fourth core. Where the JIT compiler would have blurred
a comparison, the servers ran with C1 only.

## Whose queue was it?

`pulse bench` on the unmerged graph reproduced the collapse above 26,000 requests/s. There the send delay was most of the latency (p99 7.3 of 8.0 s): the generator's one core was saturated,
and its 18,000 connections were full. That is the generator's queue. But the product collapses without it, through nginx:

| 14,000 requests/s for 10 s; capacity about 2,500 | Successes/s | Timeouts | Failed writes | Read p99 of the median second, ms |
|---|--:|--:|--:|--:|
| Before, through nginx | 4,992 | 59,909 | 81% | 1,910 |
| Before, direct (two runs; the first at 17,000/s) | 9,297, 7,758 | 564, 1,076 | 76%, 61% | 719, 1,524 |
| After, through nginx (two builds) | 6,643, 6,469 | 12, 17,944 | 8%, 13% | 352, 305 |
| After, direct (two builds) | 6,399, 5,205 | 0, 0 | 11%, 54% | 156, 174 |

The first build behind nginx lacks the fix below. Successes exceed the capacity because hits are free. At this rate the writes alone hardly fit, and nginx shared the client's core, which may explain the second build's timeouts.

**The cause was a queue that nothing measured.** In one run, 5,219 requests of one second timed out while none of the reads was refused and the limit stood at 438 to 1,060. On a host without a free core,
handler slices stay on the event loop, which runs them in batches of 20 ms and its timers in between. The standing delay was the lateness of a 20 ms timer, so it showed almost nothing while slices waited for seconds.
Each slow, unreported request then *raised* the limit by eight. The scheduler now measures that wait. The first guess, the loop's ordinary task queue, was wrong: timers wait in that queue too.

## Options

| Option | Outcome |
|---|---|
| Netflix's `concurrency-limits` | Not used. Its Gradient2 and Vegas [refused 7 to 20 times as much](overload.md#each-rule-alone), because they judge by latency. Its partitions reserve fixed shares, and its limit is an integer, where 455 gateways need less than one. |
| One limit with a priority queue | Not built. A delay that admission cannot remove, such as that of hits, drives the limit to its minimum, and the writes with it. |
| A limit per endpoint only | Not built. At full size an endpoint has too few samples. |
| Criticality in every call, as in DAGOR | Not built. Only entry instances refuse in normal overload. Inner instances shed by their own endpoint's criticality, so an inner write tolerates 400 ms of standing delay. |
| **One limiter per criticality, with a longer delay threshold for a higher one** | Chosen. Reads back off first and keep the queues below the writes' threshold, as LEDBAT yields to TCP. |

The same `Limiter` class also serves an endpoint that is delayed alone, which replaced `EndpointLoad`. `BacklogLimit` stayed: only it finds a queue inside handlers, and telling that from a slow
handler any sooner needs a probe that holds requests back. The package did not become smaller.

## Each rule

| Rule | What was seen |
|---|---|
| Limiters per criticality, and refusal on the parsing thread | At 6,000, 9,000 and 18,000 requests/s with C2 (capacity about 4,000), no write was refused and none timed out. Read p99 was 44 to 79 ms in 24 of 25 seconds, at most 1,290 requests were open, and errors ended within 1 s. With C1 at 4,600 and 7,000/s, the old design failed 40 to 64% of the writes at a p99 of 330 to 750 ms; the new one 0 to 6% at 90 to 260 ms. |
| A stall frees its slot once a newer request succeeds | Simulated pause of a zone (scale 0.005, 4,000 requests/s, 4 s leases): read p50 in the worst second fell from 1,434 to 819 ms and lost checkout-seconds from 5.1 to 3.8, but 4,063 requests were refused instead of none. With the later rules and zone-aware routing, none was refused and that p50 was 196 ms. |
| Newest first while the queue grows | Not measured alone. It keeps the second before shedding out of the percentiles. Plain LIFO would starve closed-loop clients. |
| The free slot goes to the endpoint with the least slots times latency | With slots alone, `AdmissionControllerTest` refused 905 cheap requests beside an expensive endpoint. It took this weight, a wait of 250 ms and a right to exceed the limit to reach none. |
| No isolation, and a threefold threshold, while a lower criticality is congested | Checkouts, the slowest writes, had been isolated and 15 to 30% of them refused while reads still had slots. Added together with other changes. |
| Shedding resumes at once within 5 s; growth counts from a trough | Forty simulated gateways at 1.3 times the capacity: read p99 975, then 395, then below 100 ms. A lucky gateway had kept a standing queue that never passed its first peak. |

In one cluster at 5,000 requests/s, with the setting changed every 6 s (two later rounds; successes per second, and the range of the seconds' read p99):

| While shedding, a late request without a report counts | Successes/s | Read p99, ms |
|---|--:|--:|
| Never | 4,419, 4,274 | 215 to 405 |
| Twice per report | 3,988, 3,988 | 136 to 218 |
| **Seven times per report,** as before | 3,853, 3,742 | 71 to 92 |
| Always, within 500 ms of any report (`f4852975`) | 3,815, 3,783 | 77 to 147 |

So a p99 within 100 ms costs about an eighth of the throughput on shared cores, probably in lost batching. A noisier sweep suggested that a threshold of 40 ms instead of 20 gives up to 8% more at a p99 of 110 to 155 ms, so it is now 30.
A minimum limit of 32 instead of 16 (`2cd6c886`) then held p99 at 130 to 200 ms, and was reverted.

## Wrong guesses

| Guess | What was seen |
|---|---|
| A stalled request is never evidence (`f4852975`) | A cold process also answers pings late. The limit rose to 600, and for 15 s up to 2,400 reads a second timed out. A process's own report now counts despite a stall, and shedding ends the warm-up; timeouts then ended after 9 s. |
| The threshold may follow the links' latency, times 150 | Overload raised that latency from 0.2 to 5 ms. The factor is 40, and the estimate cannot rise while shedding. |
| Admission makes a cold start slow | At 3,000 requests/s the small cluster needed 44 s to serve 90%, with the limit at its minimum and the cores full. With C1 only and half that rate, it needed 3 to 8 s. The compilers are the probable bottleneck. |

## Open

- The storefront in the simulation, on hosts that are limited by packets (capacity about 11,300/s): at 12,000/s it served 11,000 to 11,700 at a read p99 of 255 to 371 ms, against 9,700 to 12,000 at 700 to 1,650 ms before.
  At 24,000/s it served only 5,800 to 9,500 (before: 1,500 to 9,900). Refusals cost packets too, and the writes take most of the rest.
- When the writes alone do not fit, their threshold sets the queues, and read p99 was 150 to 470 ms.
- With 1.1 s leases, most reads of the simulated zone pause wait for suspended results, free their slots, and then recompute together. About 7,500 requests were refused in the next 4 s.
  The third design had warned of this. Such a read should take a slot again before it recomputes. Admission also cannot tell a cold miss from a warm one of the same endpoint.
- Reads that would only join an identical running read still need a slot.
