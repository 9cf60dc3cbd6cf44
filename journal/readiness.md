# When a gateway leaves its load balancer

## Problem

A zone that was cut off only from its peers stayed ready, and failed 33 to 40% of all requests for as long as that lasted ([baseline](zones.md)). Failing `/readyz` whenever the
store is unreachable would turn a store outage into one of every gateway.

## Options

| Option | Verdict |
|---|---|
| Unready if a majority of the shards has no leader | Not built. Elections and common outages look the same, and with one shard nothing is left to compare. |
| Judge by the calls that fail | Not built. An unready gateway has no calls, and one that serves hits has few. |
| Ask any service whether it reaches the store | Not built. If all gateways were cut off from the store, all would leave. |
| Probe with reads | Not built. A leader registers a link that reads, and its successor's writes wait for that link. |
| **Ping replicas, and ask other gateways while that fails** | Chosen. Silence counts as a vote: a gateway that reaches no majority of its peers leaves. |

The query is an ordinary call of a reserved endpoint, so it needs no new frame. The previous release answers `UNKNOWN_ENDPOINT`, which counts as reachable without an opinion.
A refused connection counts against the majority only once the store has been reached. Otherwise the first gateway of a cluster could not become ready before the others start.

## Figures

In the [simulated partition](health-model.md#figures), requests failed in the first two seconds only, and the fault cost 0.46 lost checkout-seconds. With 36 processes, all pings and their
answers were 0.23 of about 5 frames per request in the run with a slow zone. The probes are at most 50 pings a second per gateway, whatever the load.

## Limits

- If every gateway is cut off from everything, all leave. No local rule can tell that from the isolation of one.
- An instance of the previous release stays ready after a finalization, although its links are refused. Its readiness depends on nothing that a newer process can influence.
