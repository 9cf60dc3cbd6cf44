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
