# Taking back a cold process

## Problem

A zone's cold return was worse than its loss: 16.5% of requests failed in the [baseline](zones.md#real-processes), starting when the new processes became ready. A gateway got its whole
share at once, and an inner instance got its keys within 10 s, however slowly it answered.

## Options

| Option | Verdict |
|---|---|
| A longer fixed ramp | Not built. The time that a JVM needs depends on how many others start on its cores. |
| Transfer the previous owners' cached results | Not built. They would need grants, and would compile no code. |
| **Copies of reads for inner instances** | Chosen. A copy follows its original, so it has a latency to be compared with, and finds the level beneath it warm. |
| A cold gateway forwards part of its requests to warm ones | Not built. Its clients would still wait for its cold HTTP server and its busy cores. |
| Readiness that alternates, as a weight | Not built. Ordinary load balancers probe too seldom. |
| **A gateway replays another's live reads before it is ready** | Chosen. Calls stay in their zone, so the replay also warms and tests the services of that zone. |

The replay's limit for late reads comes from the source's first second only. A limit that followed the source would rise with any overload that the replay itself causes. The constants were not tuned.

## Figures

Real processes: 14 JVMs in three zones of one core each, with the graph of the simulation's `catalog.yaml` at three instances per service, 1,500 requests/s, 5% writes and the home-zone balancer. Each
fault lasted 15 s. One run each, on a busy machine, and all 325,751 replies were checked without a violation. The servers used about 1.9 of the 3 cores; goodput was not searched.

| Fault | Lost checkout-seconds | Outage: errors | Outage: read p99, ms | Return: errors | Return: read p99, ms |
|---|--:|--:|--:|--:|--:|
| Crash, with a cold return | 0.01 | 0 | 17 | 0 | 43 |
| Partition | 0.31 | 0 | 19 | 0 | 11 |
| Slow | 0.12 | 0 | 15 | 0 | 11 |

A checkout of this graph is a single write, which flatters the first column. The crashed zone was ready 33 s after its restart. Read p99 then rose to 85 ms in the worst 5 s, while the balancer
moved traffic back; a build shared the cores during part of that run. There was no run without the warm-up, so these figures do not separate it from the balancer's own ramp of 30 s.

In the simulated crash of ticket sales, the return's read p99 fell from 72 to 50 ms, with local routing in the same step.

## Draining a zone

Stopping the zone's processes would have reused the existing drain, but a supervisor restarts a process that exits. So a drained process keeps running, and only stops listening for links. Sending `GO_AWAY` on
each new link instead would have made every caller repeat a handshake five times a second.
