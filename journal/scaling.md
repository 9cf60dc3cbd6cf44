# Scaling to many machines

All runs are `pullwick-peak.yaml` on virtual machines with a tunnelled network; see [earlier-figures.md](earlier-figures.md#several-machines).
Each configuration ran once, and other work landed between runs, so no gain below is isolated exactly.

## 25 machines: the store's budget

| Run | Shards | Handler runs per request | Read p99 | Errors |
|---|--:|--:|--:|--:|
| Scale 0.05, 100 cores | 3 | 2.8, then 7 from second 100 | 510 ms | 0.70% |
| Scale 0.1, 200 cores, range routing | 3 | 7.4 | 1,319 ms | 1.35% |
| Scale 0.1, 200 cores, eviction change, stores on all hosts | 9 | 2.5 | 151 ms | 0 |

Three shards were a wrong guess, taken from the advice to batch Raft entries in few shards. Each leader's 128 MiB held 480,000 keys,
and the collapse took two seconds. The likely cause of its suddenness: a key that one holder has cached is never requested again, so
the most popular keys look idle at the origin, and as the oldest they leave probation first. An origin's results now skip probation
until half its budget is used. The third run did not overflow, so only a unit test covers that change. Service instances have the
same blind spot and no such rule.

## Routing

A random subset per caller bounds links, but every instance of a large service then receives every key. Aligned ranges keep affinity
with few links and let placement keep chains on one host. Fibonacci hashing spreads 500 consecutive shop ids over 200 instances almost
evenly, where a random hash gives the busiest about three times the mean. The cost is that one more instance moves half the keys, so
small services keep rendezvous hashing. Jump hashing moves fewer keys, but its buckets do not line up between services; it was not
built. The two schemes were not compared on real machines. [Simulation](routing-subset-size.md) favors a subset of 256; the default is
64, the only large value that ran on them.

## 100 machines: a retry storm

With the file's 90 s ramp to 172,000 requests/s, goodput peaked at 129,000/s, fell to 19,000/s and did not recover. The tunnel processes
were at 70 to 100% of a core. Counters showed 559 million retries for 10 million replies, over half from the two busiest store clients.

- Every call on a stalled leader's link polled the followers every 100 ms. Now one call per shard does, and the others wait for its result.
- Every read on a stalled service link was sent again, to an instance with a cold cache. Now 500 are, then 5% of new calls.
- Admission control watched only event loops, and the queues were in the network. Two consecutive slow pings now count as congestion.

With all three and a slower ramp, the same offered load gave 136,000/s with the rest refused, and 631,000 retries by second 258.

## Full size: not reached

On 100 machines the tunnel saturated while half of the cores were idle, so the full run used smaller machines and separate store hosts.
Three of its 316 machines could not reach many of the others, and about a quarter of the requests failed even at
66,000/s. A page reads dozens of rows, so two unreachable leaders among 100 would be enough; Raft does not replace a leader that its
followers still hear. The start script checked readiness only from the coordinator. It should have checked connectivity between hosts.
There was no budget for a second run.

- Links grew to 484,000, twice the simulated count. Failover opens links to neighbors, and nothing closes an idle link.
- The sampler needed over a second per round and fell behind, which made the run's CPU and handler figures wrong. It now skips rounds.

Next steps: close idle links, let clients reach a leader through a follower, and share one connection per pair of hosts, because 56 million
frames took 45 million socket writes on 25 machines.

## Faults

An earlier 12-machine run, on 4-core service machines and before the retry bounds and the present admission control, also had no
violation (1,631,953 replies). Its errors were mostly timeouts instead of refusals. Pausing a service machine then failed
1,313 requests, against 17,117 now. Whether the smaller machines, the retry bound or admission control causes that is unknown.

A third run, after store reads were time-sliced, repeated a pause, both partitions and the power loss of all store machines: 674,688
replies, all checked, no violation.

## Runs of the first release

These stood in `docs/performance.md` until results survived failures.


`pullwick-peak.yaml` through [`pulse multihost`](../docs/reference/multihost.md), one run per size, on shared AMD EPYC virtual machines whose speeds
differ by up to a factor of 2. Traffic passes through user-space tunnels on the machines' own cores: an idle round trip takes 2 to
3 ms, and 23,000 packets/s each way cost a machine about 1.5 cores. Generators had their own machines. **No run had a violation,
and none met the latency targets** of read p99 100 ms and write p99 250 ms together. **400,000 requests/s was not reached.**

| Machines | Cores | Processes | Offered/s | Achieved/s | Per core | Errors | Read p50 / p99 | Write p99 | Calls saved | Replies checked |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 25 | 200 | 304 | 40,000 | 40,000 | 200 | 0 | 19 / 151 ms | 180 ms | 96.6% | all 4,292,767 |
| 100 | 800 | 1,185 | 103,000 | 103,000 | 129 | 0.097% | 38 / 358 ms | 414 ms | 95.7% | all 25,859,912 |
| | | | 172,000 | 136,000 | 170 | 21% | 128 / 1,524 ms | 2,392 ms | 95.5% | |
| 316 | 1,830 | 2,800 | 240,000 | 164,000 | 90 | 32% | 191 / 1,638 ms | 1,802 ms | | all but 36 of 33,360,163 |
| | | | 400,000 | 213,000 | 117 | 47% | 272 / 3,342 ms | 2,933 ms | | |

- The scales are 0.1, 0.43 and 1. The two larger runs used a copy of the file with a slower ramp, a plateau at 60% and two added price changes, and used
  `lease: {duration: 4s, interval: 1s, link_timeout: 2s, clock_interval: 4s}`. The largest also used `--shards 100` and ZGC.
- In the largest run the network failed between three machines, one of them a store host, and many of the others. About a quarter
  or more of the requests failed at every rate. The three were destroyed from second 130 on, and a fourth at the peak. The rows show
  a cluster under a fault, not its capacity.
- On 100 machines a price change of the most popular product took 0.88 s at 103,000 requests/s and 3.4 s at 172,000. A power loss on
  one machine at 103,000 requests/s left errors at 0.03% of the surrounding 30 s and delayed writes by up to 4.0 s.
- Lease and clock frames were 5.5% of all frames on 25 machines, and 18% in the largest run, which ended with 484,000 links.
- Checking took 164 s for 25.9 million replies and 394 s for 33.4 million, on 8 cores.

### Faults on 12 machines

The default scale at 4,000 requests/s, on nine 3-core service machines and three 4-core store machines of the same kind. Faults lasted
8 s unless stated. All 1,519,472 replies were checked, with no violation. Most failures were refusals while the caches refilled.

| Second | Fault | Failed requests | Errors end within |
|--:|---|--:|--:|
| 116 | Two-way partition of a store machine | 25,282 | 20 s |
| 141 | A store machine receives nothing from the other two | 6,984 | 10 s |
| 166 | A service machine receives nothing from the other servers | 5,397 | 20 s |
| 191 | A service machine is paused | 17,117 | 15 s |
| 216 | A store machine is paused | 10,222 | 15 s |
| 241 | 5% packet loss on a service machine | 0 | |
| 256 | A store machine's disk is limited to 20 operations/s | 0 | |
| 271 | Wall clocks of a store, a service and a generator machine step by 30 s | 0 | |
| 286 | Power loss on a store machine; restart after 3 s | 1 | |
| 311 | Power loss on all store machines; restart after 3 s | 48,950 | 25 s |
| 346 | The machine that leads all shards is destroyed; an empty one replaces it after 73 s | 4,846 | 10 s |
