# Fewer wake-ups and log entries on real machines

## Problem

At 36,000 requests/s, 45 four-core servers used about 105 cores: 60 in the JVMs and 45 in the virtual network. At 70,000 they used only 125, and at 7,000 the JVMs already took 56. Most of the cost therefore follows the number of wake-ups and packets, which
load batches by itself, and not the number of requests. [The profile](slow-fleet.md#where-the-time-goes) had 37% in the kernel and no Java method above 0.5%. The stores took a quarter of the JVMs' time, because 6,000 changing writes a second made 5,400 log
entries, each with five syncs and eight packets.

## Method

Two sets of machines differ by more than these changes, so one warm cluster changed its variant every 10 s, in all processes at once. `44b2a315` has the switches, and the next commit removes them. The run was [the slow fleet's](slow-fleet.md) without slow hosts
and without the handover of saturated leaders. **Its history was not checked.** Each variant ran twice at 36,000 requests/s, while the caches were still filling; cells have both periods. Cores are `schedstat` run times, inside and outside the JVMs. The kernel's tick-based idle time
was wrong by up to 30 cores when polls were aligned with the clock.

| Variant | Seconds | Busy cores | Of which stores | Packets, 1,000/s | Read p50, ms |
|---|---|--:|--:|--:|--:|
| Unchanged | 218, 338 | 106, 104 | 15.2, 15.8 | 647, 620 | 7.1, 9.0 |
| No [write batching](write-batching.md) | 208, 328 | 106, 101 | 15.2, 14.9 | 659, 631 | 6.9, 7.4 |
| `SCHED_BATCH` | 148, 268 | 112, 106 | 15.3, 15.5 | 709, 645 | 6.3, 8.4 |
| Polls at multiples of 1 ms | 228, 348 | 105, 102 | 15.2, 15.0 | 641, 610 | 7.7, 10.4 |
| At multiples of 2 ms | 238, 358 | 100, 98 | 15.3, 14.5 | 612, 593 | 9.3, 17.3 |
| **Polls 2 ms apart, each loop by itself** | 128, 248 | 106, 98 | 14.3, 13.8 | 688, 607 | 12.0, 10.6 |
| **Entries 8 ms apart** | 138, 258 | 107, 97 | 12.0, 11.4 | 672, 589 | 6.4, 6.7 |
| Multiples of 2 ms, and entries 8 ms apart | 198, 318 | 97, 90 | 11.1, 10.8 | 582, 549 | 10.1, 10.7 |
| The same for loops with 200 events/s instead of 500 | 188, 308 | 97, 93 | 11.2, 10.9 | 589, 561 | 9.8, 12.3 |
| Multiples of 4 ms, and entries 16 ms apart | 168, 288 | 89, 84 | 8.6, 8.7 | 576, 524 | 15.6, 18.9 |

So polls 2 ms apart save about 7% for 3 ms of median read latency, and entries 8 ms apart about 8% for no read latency. At 70,000 requests/s each saved 2 to 4%, in one period each; a saturated generator spoiled the periods of the combinations.

**Wrong guesses.** I expected a third from the polls, because a wake-up costs over 100 µs. But a loop has only 500 to 3,500 events a second, so even 4 ms collect few, and each still runs on cold processor caches. I also expected aligned polls to
let the tunnel batch a host's packets. They saved no more than independent ones, and the loops waited 55 instead of 39 core-seconds a second for a CPU.

## Decision

Fixed intervals would ruin a fast network, so both follow a time that the request spends anyway.

- **Polls** (`PollThrottle`). The interval is the transit time of the loop's calls per event, at most half of one call's and at most 3 ms. A gateway or sidecar that mostly hits has few calls per event, and is not delayed. Nor is a lone client, because the loop sleeps only if another
  event is due meanwhile. Unix sockets do not count. The benchmark's [core sharing](core-sharing.md) had its own copy of this logic, and now only sets a lower bound.
- **Entries** (`EntryInterval`). The interval per write of the previous entry is the commit time less 1 ms, between 0.5 and 3 ms, for at most four writes. With commits of up to 1.5 ms that is [the previous rule](store-writes.md#an-interval-that-follows-the-load). A lone
  writer never waits, and an entry of 64 writes is large enough. In the next run, entries fell from 5,400 to 3,100 a second at 36,000 requests/s, and from 6,000 to 1,900 at 60,000.

**Costs.** A few clients that each write in a closed loop, over a network with milliseconds of latency, can wait up to 12 ms per write instead of 2; that was not measured. Store leaders do not pace their polls, and the simulation models neither delay of a poll.

## Not built

| Option | Estimate from the counts in [the slow fleet's entry](slow-fleet.md#packets) |
|---|---|
| Two of four followers get their entries in batches | 4 of 95 cores. A commit would wait for the slower of two chosen followers, and the others could not win an election. |
| Links over UDP | 2.6 of 18 packets, for a transport with its own retransmission, congestion control and encryption |
| One connection per pair of hosts | A pair in one zone has 170 writes a second, so 2 ms would merge a quarter of them, for two more local hops. At full size a zone has ten times the hosts, and nothing merges. |
| Unix sockets between the processes of a host that is listed by name | 2.4 loopback segments per request, about 1% of the CPU time |
| A better placement | The same placement on three sets of machines used 2.1 to 3.0 cores per host, and one host differed as much between the sets. |
