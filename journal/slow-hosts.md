# Moving keys away from a slow host

## Problem

In each of three runs on 45 machines, one host lost 1.3 to 2.1 of its 4 cores to other tenants. A page that needs any instance there waits for it.

## Options

| Option | Outcome |
|---|---|
| Choose the less loaded of two instances per call | Not built. It halves every cache's affinity all the time. |
| A coordinator that reassigns ranges, as in Slicer | Not built. The cluster has no coordinator. |
| **Each caller moves a share of the keys, in an order that all callers share** (`59406f9`) | Chosen. It replaces slow start's per-call credit, so it adds no mechanism. |

In the simulation of [admission](overload.md#each-rule-alone), with an `auth` host delayed by 150 to 250 ms for 10 s, the read p99 over 20 s was 573 and 589 ms with it, and 733 and 745 ms
without. Failures did not change. With healthy hosts a run was identical with and without it.

It does not reach a read p99 of 100 ms on real machines, where that stays at 130 to 250 ms at 80,000 requests/s. No real run isolates it. A slow host's gateway still gets its full share from a
random load balancer, and one of 45 gateways is more than 1% of the requests.

## Saturated hosts

[Simulated](scale-simulation.md) on 45 hosts whose speeds differ by a factor of 2, key share 0.04, one seed; the switches are in `f3902b8`. At 130,000 requests/s, moving keys
lowers the refusals only from 4.4 to 4.0%, and the read p99 from 856 to 819 ms. The instance that takes a key must first compute it.

### At the load balancer

A gateway is about 30% of its host's load, and under a random balancer all gateways cache the same keys, so its load moves without misses.

| Balancer, at 130,000/s | Refused | Read p50 / p99, ms | Calls | Writes between hosts |
|---|--:|--:|--:|--:|
| Random | 4.0% | 102 / 819 | 3.04 | 3.35 |
| **Least requests of two** | 0 | 84 / 741 | 2.97 | 3.29 |
| **Affinity** | 0 | 98 / 700 | 2.59 | 2.98 |
| Affinity, up to 1.5 times the mean outstanding requests | 0 | 115 / 791 | 2.66 | 3.00 |

Envoy's makers publish no build in Debian, conda-forge, Maven Central or npm, so its configuration was only parsed, strictly, with their protobuf schema (`io.envoyproxy.controlplane:api` 1.0.49).

### Shed calls

A shed call is repeated once on another instance. In a real overload that happened 6,000 times a second, while calls per request rose by 30%. Without the repetition, a simulated
160,000 requests/s took the same 2.5 calls, and refused 0.45% instead of none, so it stays. That overload was milder, with under 2,000 repetitions a second.

### Hedging

A read of a service was repeated on its second-best instance, within the retry budget, at 80,000 requests/s. Not kept: a slow read is nearly always a deep miss, which the second instance
repeats from a colder cache, and every level above hedges too.

| Delay | Read p99, ms, without / with | Calls per request |
|--:|--:|--:|
| 60 ms | 175 / 455 | 2.87 / 3.95 |
| 150 ms | 159 / 163 | 2.90 / 3.02 |

### What the slowest reads wait for

Above 100 ms were 12% of the carts and 14% of the home pages, whose misses chain the most calls, against 4% of the product pages and 1% of the order trackings. On hosts a hundred
times faster, which are 1% busy, the read p99 is still 97 ms. The network's round trips and stalls, times the depth of a miss, thus take nearly the whole target of 100 ms, and waiting for
cores adds the other 60 ms.
