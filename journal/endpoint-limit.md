# A limit for one overloaded endpoint

## Problem

An entry instance lowers its [concurrency limit](overload.md) while over 40% of its requests are delayed. Beside 500 timely gets a second,
[pages of 10,000 rows](paged-reads.md#large-pages-under-overload) never reached that share, and took seconds. In simulated time, the queue of a
25 ms server beside 4,000 timely requests a second grew without bound.

## Options

Real processes, warmed for 25 s, on 3 cores of a busy machine; the gateway was the bottleneck. Pages were offered at 1,200/s, about ten times the
capacity. One run each, on builds a few commits apart; the last 15 of 20 s.

| Option | Page p50 per 5 s, ms | Gets refused | Outcome |
|---|---|--:|---|
| One limit | 3,014, 463, 271 | 0.4% | |
| Ignore the timely requests of other endpoints | 160, 129, 116 | 2% | The others always lose their slots too |
| A second `ConcurrencyLimit` for the endpoint that causes most work | 129, 133, 114 | 0 | Its reaction to stalls made a test with two equal endpoints refuse 44% instead of none |
| A limit for that endpoint while 80% of its requests are delayed | 117, 100, 94 | 0.9% | In general overload, one of two equal endpoints got 1 slot and the other 100 |
| The same, only while most other requests are timely | 127, 115, 107 | 3% | Chosen |

A minimum of 4 instead of 16 gained little: the limit settled near 15.

## Fresh processes

These runs began at full overload, beside 200 gets/s, with pages or with a 5 ms handler at twice its capacity. They found two more faults:

- The handler's requests took 2.5 s for a whole run. The admission queue had its peak length at once, so it never grew, and the overload counted as a
  burst. A request that times out in that queue now starts sustained overload.
- The latency rose again to 1.3 s after 20 s. That ended when busy compilers could no longer restart the warm-up during an overload.

The handler's p50 is now 1.8 s for 5 s, 260 ms for 10 s more, and then 70 ms. No get is refused.

## Open

On fresh processes, pages take 2 to 5 s for the first 15 s, and 6,700 time out, because a new JVM admits 2,048 requests. With 256, it was 10 s and
800. Exempting the endpoint's own limit from that minimum did not help. In the next 20 s the gateway's own loop is still saturated, the common
limit applies to the gets too, and up to 24% of them are refused per 5 s.
