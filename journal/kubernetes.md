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
| Members, while they came from DNS | All pods, ready or not | Only ready pods. A terminating pod would leave DNS before its callers had moved their results, and an entry's readiness depends on its view of other services. |
| Balancers | A `preStop` delay on entry pods | A delay in the drain itself. That is still needed outside Kubernetes. |
| Base image | The build machine's Bash and C library, with `jlink` and `umoci` (102 MB) | A distribution's image needs a registry at build time. `jdk.compiler` is included, so `bin/find-jdk` needs no second rule. |

`deploy/check-chart` takes 9 s. `deploy/check-pods` takes about 2.5 minutes on four cores. In its first run, replacing five replicas and two instances failed none of 793 writes and 1,586 reads.

That version published each name after a fixed delay of 3 or 5 s. A control with the earlier jars also became ready, because the JVMs took longer than that to listen. The script now waits until a replica logs its failed lookup.

## Membership from EndpointSlices

DNS gives neither ids nor zones, so calls on Kubernetes crossed zones. `MemberProvider` now delivers a service's complete list, from DNS or from Kubernetes, to instances and to commands.
Again, only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Library | fabric8 8.0 on the JDK's HTTP client: 16 MB of jars, and the Jackson that the product already has | Its Vert.x and OkHttp transports would come before an application's own versions on the class path. The cost is that the JDK's transport does not await the answers to its pings, so a silently dropped watch is replaced only by the informer's own timer. |
| Watches | One per service that an instance calls, and one for its own | One per process for all services. It would also know services that were never called, but every change of any pod would go to all 2,500 instances. |
| State | A map that the informer's events fill, reported only between listings | The informer's store, which may be halfway through a listing and so lack running pods |
| Own zone | From the instance's own endpoint, whenever that arrives | Waiting for it at the start, which needs a timeout. The same list gives the number of zones, which routing needs. |
| Readiness | A pod joins when it is first ready, and leaves only with its endpoint | Following readiness both ways. A removal revokes results, a drain needs its links, and a node that loses the control plane turns its healthy pods unready. |
| A terminating pod with a native sidecar | The sidecar sees its own endpoint terminate, and moves its callers | A `preStop` hook that signals the sidecar, which would then exit before its application |
| Ids | Pod names of a Deployment | A StatefulSet has numbered ids, and so more even key shares, but cannot start a new pod before it stops an old one. |
