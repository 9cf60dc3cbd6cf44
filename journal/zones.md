# Measuring the loss of a zone

## Problem

The product had no notion of a zone. Earlier measurements stopped a third of the processes on shared cores, which has two flaws. The survivors inherit the
lost processes' cores, so the loss removes no capacity. And the returning JVMs take the survivors' cores, so the return looks worse than it is: 23 to 35% of requests
failed on shared cores, against 7% of reads and 15% of writes in a small cluster with separate ones. Work on locality and on zone loss needs a harness without either flaw.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Where does a zone's partition act? | In every process, on the connections with exactly one end in the zone | Only in the zone's processes. An accepting process sends its handshake before it knows its peer, so a reconnect would cross the partition. |
| How does the balancer lose a zone? | The generator drops requests, responses and probes, by the workload's schedule | A handler in the gateways. HTTP and admin channels have no such hook, and the fault is undone through the admin address. |
| How are leaders spread? | Shard s lists replica s mod 3 first, and a leader hands over to it if it is in another zone | Rotating the zones instead of the list breaks "replica i is in zone i mod N". Without the handover rule, nothing moves on one machine, where all hosts are equal. |
| What is a checkout? | A mix entry with its follow-ups; by default those with the most groups of writes in sequence, up to three | An endpoint cannot express a checkout of several requests. A name such as `place_order` would not carry over to other graphs. |
| How does a cold zone start? | All JVMs at the same moment | The launcher's usual limit of cores + 2 starting JVMs, which would smooth the return that is to be measured. |
| Which bytes cross zones? | Counted in the benchmark's channel pipelines, between service instances only | A counter in the product's transport, which does not know its peers' zones. |

The storefront's `place_order` makes only two groups of writes, and it ties with the stream `checkout_probe`. A fault's figure counts both, and an objective only its own stream,
so the two differ. `ticket-sales.yaml` has a checkout with three groups.

## What went wrong

**Runs with faults cached no handler result.** The first real run stayed at 9.3 handler runs per request, which is the uncached cost of that graph, and passed the check. The runtime reads
its clock on a handler's thread. With faults, that clock is a class of the harness, and the [checks of cacheable code](checked-runs.md) refused it as application code. The harness now declares it, and
the zone test fails if a result is refused. A fault test that passes says little unless it also shows that results were cached.

**Wrong guess: two thirds of the bytes cross three zones.** The simulation gave 51% for the storefront. The probable cause is that two services with equal instance counts route one key to the same index,
which is the same zone; this was not traced. At small scales, where most services have three instances, the share therefore probably understates that of full size.

## Baseline

Default settings, three zones with 2 ms between them, one run each, and every reply checked with no violation. Routing ignores zones. The objectives are 2 lost checkout-seconds, and then 0.1% errors and a read p99 of 100 ms.

### Simulation

Both graphs ran at 2,000 requests/s with `--zones 3 --zone-round-trip 2ms --real-time --rate-factor 0.5`: the storefront with `--scale 0.01 --key-share 0.3`, and ticket sales with `--key-share 1 --hosts 6`. The hosts were far from saturation, so these
runs show the protocol's delays and not a lack of capacity. Before the fault, read p99 was 109 ms and 49 ms. The storefront has only about 127 checkouts in its 20 s.

| Graph | Fault | Lost checkout-seconds | Outage: errors | Outage: read p99, ms | Return: errors | Return: read p99, ms |
|---|---|--:|--:|--:|--:|--:|
| Storefront | Pause | 4.8 | 0.005% | 100 | 0 | 92 |
| | Crash | 1.7 | 0 | 92 | 0 | 856 |
| | Partition | 17.3 | 40% | 108 | 0.025% | 101 |
| | Isolation | 4.8 | 0.005% | 99 | 0.008% | 96 |
| | Slow | 15.4 | 0.076% | 1,909 | 0 | 91 |
| Ticket sales | Pause | 7.0 | 0 | 53 | 0 | 56 |
| | Crash | 2.1 | 0 | 50 | 0 | 72 |
| | Partition | 10.1 | 33% | 54 | 0.035% | 56 |
| | Isolation | 4.4 | 0 | 54 | 0.012% | 55 |
| | Slow | 17.6 | 0.66% | 1,172 | 0 | 52 |

No run meets every objective. A zone that is only cut off from its peers keeps its share of the requests and fails them for as long as the fault lasts. A slow zone is the other lasting case.

### Real processes

One run of the storefront at `5ff653df` on a 32-core AMD EPYC machine: 152 processes on 24 cores, at 16,000 requests/s, with `--zones 3 --zone-round-trip 2ms --rate-factor 4 --codec padding`. The same zone had four faults of
20 s, at seconds 100, 135, 170 and 210, so each fault found caches that the previous one had changed. All 3,360,717 replies were checked. Before the faults, read p99 was 34 ms and the servers used 17.6 cores. Over the whole run, 50% of the bytes between services crossed zones.

| Fault | Lost checkout-seconds | Outage: errors | Outage: read p99, ms | Return: errors | Return: read p99, ms |
|---|--:|--:|--:|--:|--:|
| Pause | 14.0 | 16.6% | 3,883 | 0 | 2,933 |
| Slow | 4.5 | 0.001% | 1,139 | 0 | 66 |
| Partition | 11.9 | 40.3% | 21 | 6.2% | 2,703 |
| Crash | 3.2 | 0 | 67 | 16.5% | 3,031 |

**The cold return still hurts with separate cores.** The zone's 50 JVMs needed 38 s on their 8 cores to become ready. Nothing failed during the first 25 s of that; errors began at about the time when the new processes became ready, and had not ended when the traffic did.

This run has limits. The goodput of three zones was not searched, and 16,000 requests/s is probably above 60% of it, because the load needed more than the 16 cores that two zones have. The generator's send delay had a p99 of 3.5 s. That includes waits for new
connections, so part of the latency during the faults may be the generator's; this was not traced. The fault overlays were not run one by one, and neither were isolation, the default codec or ticket sales at this size. To repeat it for one fault:

    bin/pulse bench benchmarks/workloads/{pullwick-peak,zones/zone-pause}.yaml --zones 3 --zone-round-trip 2ms --rate-factor 4 --codec padding
