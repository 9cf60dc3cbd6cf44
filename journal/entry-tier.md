# A load balancer with home zones

## Problem

With [local routing](zone-routing.md), the load balancer decides where a tenant's results are cached, how fast a failed zone loses its requests, and how fast it gets them back. The rules must run in a real balancer, and the benchmark must apply
the same ones to a graph that it has never seen.

## Decisions

The policy as a whole and the second zone's share were [measured](zone-routing.md#options). The other choices and constants were reasoned, and not varied.

| Question | Choice | Rejected |
|---|---|---|
| Which balancer? | HAProxy 2.6 | nginx, whose free version has no active health checks and no bounded hashing |
| A tenant's zone | Its number mod 3 | HAProxy's own consistent hash over three zone proxies. It adds a hop, and a random third of the shops is spread less evenly over a zone's ring than every third shop. |
| Its gateway | A consistent hash of the tenant and one of four user groups, with bounded loads | Equal ranges of (shop, user), which need the number of shops and equal sizes. The shop alone leaves a third of 455 gateways without one of 500 shops. |
| A zone that is slow or silent | A bound of 1.25 times its share of the outstanding requests | Probes alone, during whose timeout it gets a third of all requests. With the bound it holds about 0.7 requests for each one in the healthy zones. |
| Chance at small counts | A slack of 8 requests | None. With ten outstanding requests per zone, many would overflow to cold caches. |
| The return | By user, over 30 s, so all tenants warm up together | By tenant, which gives each its whole cold start at once. HAProxy's `slowstart` acts only between the servers of one backend. |
| A short outage | No ramp below 3 s | A ramp after every failed probe, which would keep warm tenants away for 30 s |
| The tenant of a benchmark's request | The routing key of the entry handler's call with the most endpoints beneath it, if it follows from the arguments | A new field, which existing workloads lack. The first argument, which is the user and gives a copy per zone. |

## Limits

The bound does not help against a zone that refuses requests at once, because those do not stay outstanding. In the simulation, a partitioned zone whose gateways stayed ready still failed 35% of the requests. Only readiness removes it.

A tenant that is known only from a call's result cannot be balanced, and gets a copy per zone.

`HaproxyZonesTest` runs the example in front of mock gateways, one per zone, and compares its zones with those of the benchmark's policy. It was not run in front of a real cluster or under load.
