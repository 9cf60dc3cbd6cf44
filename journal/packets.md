# Fewer packets between hosts

## Problem

On the four-core machines, a packet costs 50 to 70 µs of CPU time in the virtual network, and a host's packets [saturate first](holiday-tenth.md). The floor is two packets for HTTP, and two for each call between hosts.
Nothing had counted where the rest goes, and the simulation has no pure TCP acknowledgements.

## Where they go

`packets_per_request_by_kind` in the simulation's report counts each write between hosts by its frames. It also estimates the pure acknowledgements from Linux's rules, without charging for them. The table has one run per size,
at `9d19a755`, with the [holiday options](holiday-capacity.md) and key shares of 0.012 and 0.04. A write with several frames counts in the first row that matches. HTTP is not included.

| Packets per request | Full size: writes | Their pure ACKs | A tenth: writes | Their pure ACKs |
|---|--:|--:|--:|--:|
| Requests | 1.82 | 0.53 | 1.32 | 0.32 |
| Responses | 1.80 | 0.84 | 1.38 | 0.47 |
| Invalidations and probes | 0.56 | 0.25 | 0.36 | 0.14 |
| Answers to those | 0.52 | 0.20 | 0.28 | 0.07 |
| Leases | 0.43 | 0.30 | 0.08 | 0.05 |
| Clock samples | 0.02 | 0.02 | 0.00 | 0.00 |
| Releases and congestion notices | 0.00 | 0.00 | 0.00 | 0.00 |
| Pings, mostly from gateways to the store | 0.08 | 0.04 | 0.08 | 0.04 |
| Raft appends, heartbeats and their responses | 0.12 | 0.01 | 0.13 | 0.01 |
| Raft pings | 0.07 | 0.03 | 0.07 | 0.03 |
| **All** | **5.43** | **2.21** | **3.69** | **1.12** |

The gateways' links carry about 3.5 of the 7.6 packets, and the services' links to the store 2.0. Releases and clock samples already travel with other frames. The simulated log keeps one append in flight;
with four, as the real log has, the appends take 0.30 writes and 0.05 acknowledgements.

A real cluster of 58 processes ran in six network namespaces, without delay, at 1,600 requests/s and with one shard of five replicas. `tcpdump` on the bridge gave these counts over 27 s.

| Packets per request | With data | Pure ACKs: at once | After a second segment | After 40 ms |
|---|--:|--:|--:|--:|
| HTTP | 2.02 | 0.10 | 0.00 | 0.09 |
| Between services | 3.79 | 0.06 | 0.33 | 0.30 |
| Services and the store | 1.39 | 0.04 | 0.05 | 0.10 |
| Raft | 1.50 | 0.04 | 0.12 | 0.04 |

Only the first kind of acknowledgement can be avoided through a socket option. At the 240 writes/s of this shard, nearly every write had an entry of its own, which takes eight packets.

## Each change

The simulated figures are at full size, with one run each and four appends in flight.

| Change | Result | Outcome |
|---|---|---|
| **Gateways start selective in zones too** | Packets fell from 7.62 to 7.20, lease and clock frames from 0.49 to 0.39, and leased links from 94,000 to 75,000. Calls rose from 3.21 to 3.24, and read p99 from 224 to 240 ms. | Kept |
| **Delayed acknowledgements are restored after a read that gets no answer** | 0.16 fewer packets in the simulation. In the real cluster, links sent 0.02 instead of 0.10 acknowledgements at once, but 0.05 more after 40 ms. | Kept |
| **They are restored before a late HTTP response** | With 10, 30 and 60% of the responses later than 40 ms, a test server on loopback sent 1.12, 1.31 and 1.62 packets per request instead of 1.20, 1.50 and 1.84. | Kept |
| Log entries half a commit time apart (`573d3f2c`) | 0.07 fewer packets in the simulation, with the same write p99. A real shard at 1,300 writes/s and a round trip of 3 ms sent 2.9 instead of 4.3 Raft packets per write, but its median write took 0.5 to 1.2 ms longer. | Removed |
| The balancer gives a tenant a range of neighboring gateways | Packets fell from 7.62 to 7.39, and leased links by only 4%. | Not kept |

The real variants alternated every 10 s in one cluster, three times each. The latency of that shard drifted from 7.5 to 11.5 ms, so each period is compared with its neighbors.

**Gateways.** Zones had turned the selective start off, on the reasoning that their balancer has affinity. On 450 real machines, the gateways then received about 155,000 leases a second for 37,000 hits a second. An idle leased link
costs about seven packets a second, and a hit saves about three. A simulated gateway sees too few requests to leave the selective start for its pages, so the figure above is the cost and the gain of hardly caching them.
A real one decides again after every 4,096 misses of an endpoint. In the same run, 8,900 links to the nondeterministic `sponsored` took 17,600 leases a second. The probable cause is that every failed call made its caller ask for saves again, which it no longer does.

**Acknowledgements.** [Setting the option before each write](write-batching.md#pure-acknowledgements) left out the side that reads next: after a lease or an `ACK` frame, the next request was acknowledged at once. `AckDelay` now sets it
50 ms after such a read, in an iteration that the loop runs anyway. It also omits the system call while writes are less than 30 ms apart. **Wrong guess:** I expected to save 0.6 packets. Most acknowledgements of requests precede a response that takes over 40 ms.

**Balancer.** I expected each gateway to need a third of its links. Probably most of them come from the requests that a gateway's bound on load passes on, which this did not change. It would also need the server names in HAProxy's rules.

## Not built

| Option | Estimate |
|---|---|
| A lease to a gateway waits up to 100 ms for a response | About 0.1 packets, for nearly half of the time by which a renewal may be late |
| A clock sample leaves as a lease arrives, and carries its acknowledgement | 1% of the real run's packets, with more frames or less time before a holder counts as silent |
| Followers outside the fastest majority get their entries in batches | A third of the appends. A commit would wait for the slower of two chosen followers. |
| Fewer pings between followers, and from gateways to the store | At most 0.2 packets, for a later detection of failures |
| Links over UDP | Up to 2 packets, but it needs its own retransmission, congestion control and encryption |

## Leases on real machines

The [run on 450 machines](holiday-full-size.md) sent 480,000 leases and 93,000 clock samples a second, whatever its rate. That is 0.95 per request at 600,000 requests/s, against a limit of 0.5 and a simulated 0.49.
It had 240,000 links where the simulation has 135,000, and it was overloaded. A link between inner services took 2.6 to 5.4 renewals a second instead of 2.5, probably because the rounds of its heights arrive separately.

Its links were also late without any fault. Every instance of `price_db` and `store_db`, which hold leases from all 100 leaders, counted about the same 1.7 to 2.1 link timeouts a second, already before the collapse. Over half
of all timeouts were on hosts whose own slowest round trip was below 50 ms. So about twice a second some leader's renewal came more than 230 ms late, and every price and stock result inherits that deadline.

**The simulation does not reproduce that, even with `--cpu-steal`.** At full size and 240,000 requests/s it had no link timeout in six seconds with the default lease, and was then stopped. With 100 shards, a tenth of the services and 150 lightly
loaded hosts, 20 s had none with either lease. There, `lease: {duration: 4s}` lowered lease and clock frames from 0.88 to 0.66 per request, and read p99 from 82 to 77 ms. Whether the longer lease ends the real timeouts was not measured.

All renewals of a round leave at the same wall-clock time. By calculation that is about 90 ms of packet processing on a mean host every 400 ms, and three times as much on the slowest. It is the first suspect for the late renewals.
