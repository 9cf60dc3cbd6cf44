# Batching a link's writes

## Problem

On the 4-core machines a packet costs more than the call that it carries, and nine of ten frames had a socket write of their own. A host that is short of packets
gets no relief from its queue: its event loops are idle, so they do not batch, and TCP coalesces nothing on links that carry a few calls each.

## Options

| Option | Outcome |
|---|---|
| Nagle's algorithm | Not tried. With delayed acknowledgements, a request behind a slow miss would wait 40 ms. |
| One connection per pair of hosts | Not built. 400 hosts have 160,000 ordered pairs for 338,000 links, so few frames would meet. |
| A fixed delay | Not built. It adds latency where there is no shortage. |
| **Writes half a transit time apart** (`b36b3a3`) | Chosen. The first frame after a gap leaves at once, and batching grows with the queue. |
| A whole transit time apart | Fewer packets, but slower at ordinary load. |

Simulated at scale 0.1 with a key share of 0.1 (`59406f9` on the simulation of `665b429`, whose hosts were faster than real ones), over 30 s at 160,000 requests/s and 17 s at 80,000:

| Interval | Read p99, ms | Slowest write, ms | Java cores | Longest packet queue, ms | Read p99 before the surge |
|---|--:|--:|--:|--:|--:|
| None | 112 | 958 | 52.9 | 90 | 34 |
| Half | 40 | 153 | 51.1 | 1 | 35 |
| Whole | 50 | 196 | 48.1 | 1 | 42 |

On 45 real machines at 80,000 requests/s, 6.6 frames per request took 4.7 writes. There is no real run that differs only in this change. An earlier build had a read p50 of 16 ms at
that rate, and this one 20 to 30 ms on other machines, so batching probably costs some median latency. [Admission](overload.md#each-rule-alone) has its effect under faults.

Only callers batch. Responses to misses, and invalidations, still leave at once.

## The remaining candidates

Counted on every write between hosts in the simulation (`f3902b8`), at 80,000 requests/s on 45 hosts and 400,000 on 400. A write needs a pure TCP acknowledgement if nothing
returns within 40 ms. That is a lower bound: 45 real hosts sent about 640,000 packets/s for 500,000 writes, HTTP and Raft included.

| Per 100 writes | 45 hosts | 400 hosts |
|---|--:|--:|
| Packets, acknowledgements included | 107 | 131 |
| With one connection per pair of hosts, and writes 2 ms apart | 64 | 108 |
| Writes that nobody waits for: leases, clock samples and releases | 2.2 | 5.7 |
| Those that data follows within 50 ms | 1.5 | 1.0 |

| Option | Outcome |
|---|---|
| Hold frames that nobody waits for | Not built: 1% of the packets, for up to 50 ms of lease at each level. |
| One connection per pair of hosts | Not built. At 100 µs a packet it saves 43 or 23 µs per write. But processes cannot share a socket, and a relay at each end adds two local hops, which [cost](earlier-figures.md#links-and-tls) 21 to 99 µs unbatched. A relay's failure would also close every link of its host. |
| Batch responses too, 3 ms apart | Not kept. Writes between hosts fell from 4.40 to 4.27 per request, with no less CPU time in the processes. At 130,000/s it served 1.5% more. It holds bodies outside flow control, and its delay counts as transit time in admission. |

## Pure acknowledgements

On 45 machines at 36,000 requests/s, with caches that were still filling, 184,000 calls a second and their responses were 83% of the frames, and took most of 272,000 socket writes. A fan-out already
is one write for each instance that it calls. What the link layer can still save is TCP's own packets.

Linux delays an acknowledgement only while it considers a connection interactive, and ends that mode whenever the 40 ms timer fires. On a sparse link it therefore acknowledges each response as soon as it is read.
Setting `TCP_QUICKACK` to 0 before each write restores the mode. Four real links per rate over loopback TCP, with Poisson requests and responses after 0 to 30 ms, for 30 s, one run:

| Packets per 100 writes, at calls per second and link | 3 | 10 | 30 | 100 |
|---|--:|--:|--:|--:|
| Before | 152 | 148 | 133 | 126 |
| **With the option** | 145 | 136 | 127 | 126 |

It costs one system call per write, and nothing on Unix sockets. The remaining acknowledgements follow 40 ms without a frame, or, probably, two writes in one direction. The gain was not measured across machines.
