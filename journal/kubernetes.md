# Kubernetes: start-up, DNS, the image and the chart

## Two faults of a pod

| Trigger | Before | After |
|---|---|---|
| A replica's own name is missing, or has the previous pod's address, for 10 s | It exits with status 1, in both cases | It waits, and starts |
| The name server denies a healthy service's name for 15 s | 104 of 150 reads fail | None fails |

**Listening.** The alternative was a separate listen address, such as every interface. It needs a setting, and lets a replica run under a name that leads elsewhere. Waiting needs neither.
Only names wait, because a wrong literal address does not correct itself. The cost is that a misspelled name fails after 60 s, although the warning comes at once.

**Empty answers.** A longer count of empty answers would only move the limit. Never removing the last members would keep dead addresses forever. So an empty answer applies only if no member is healthy.
Any other answer applies at once, so that a deploy still ends the old code's results. The first version of the test removed the instance from the test's cluster file too, which ended the lookups that it waited for.

## The chart

These choices come from reasoning. Only the chosen option was built.

| Question | Chosen | Rejected |
|---|---|---|
| Replicas | A StatefulSet per shard, spread by a topology constraint | One per zone or replica index. It would give each replica a known zone, but StatefulSets update concurrently, and disruption budgets do not apply to updates. Every replica of a shard would restart at once, without its disk proof. |
| First creation | The operator runs `pulse store init` | A `post-install` hook runs after `--wait`, which waits for the replicas that wait for the hook. Tools that render the chart at each synchronization would repeat it, and so accept lost volumes. |
| Members | All pods, ready or not | Only ready pods. A terminating pod would leave DNS before its callers had moved their results, and an entry's readiness depends on its view of other services. |
| Balancers | A `preStop` delay on entry pods | A delay in the drain itself. That is still needed outside Kubernetes. |
| Base image | The build machine's Bash and C library, with `jlink` and `umoci` (102 MB) | A distribution's image needs a registry at build time. `jdk.compiler` is included, so `bin/find-jdk` needs no second rule. |

`deploy/check-chart` takes 9 s. `deploy/check-pods` takes about 2.5 minutes on four cores. In its first run, replacing five replicas and two instances failed none of 793 writes and 1,586 reads.

That version published each name after a fixed delay of 3 or 5 s. A control with the earlier jars also became ready, because the JVMs took longer than that to listen. The script now waits until a replica logs its failed lookup.

## Not built: membership from EndpointSlices

DNS gives neither ids nor zones. So on Kubernetes, calls cross zones, and keys are spread by address (largest share 1.7 times the mean, instead of 1.1 to 1.35). The plan:

- An interface in `dev.pulsecache.runtime.integration` delivers a service's complete list of (id, address, zone, readiness) to a listener. The file and DNS become its first two providers, and `Membership` only turns lists into peers.
- `ServiceConfig.resolveInstances`, which the commands use, must use the same provider.
- `integrations/kubernetes` uses a client library's informer on the slices with the label `kubernetes.io/service-name`, and merges them by `targetRef.name`, because an endpoint may be in two slices while it moves.
- It publishes nothing before the first complete list, and keeps the last one while the API server is down. A terminating endpoint stays a member, so that its drain can move results.
- An instance takes its own zone from its endpoint. Replicas need theirs too, but the scheduler chooses those after the cluster file is written.
- Ids are stable only in a StatefulSet, so the chart should then offer one for services.
- Each of 2,500 instances would hold a watch per called service. Measure the API server's load first. `deploy/control_plane.py` starts a private one.
