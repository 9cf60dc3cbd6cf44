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
| Library | fabric8 8.0 on the JDK's HTTP client: 16 MB of jars, and the Jackson that the product already has | Its Vert.x and OkHttp transports would add Vert.x or Kotlin to every application that embeds the provider. The cost is that the JDK's transport does not await the answers to its pings, so a silently dropped watch is replaced only by the informer's own timer. |
| Watches | One per service that an instance calls, and one for its own | One per process for all services. It would also know services that were never called, but every change of any pod would go to all 2,500 instances. |
| State | A map that the informer's events fill, reported only between listings | The informer's store, which may be halfway through a listing and so lack running pods |
| Own zone | From the instance's own endpoint, whenever that arrives | Waiting for it at the start, which needs a timeout. The same list gives the number of zones, which routing needs. |
| Readiness | A pod joins when it is first ready, and leaves only with its endpoint | Following readiness both ways. A removal revokes results, a drain needs its links, and a node that loses the control plane turns its healthy pods unready. |
| A terminating pod with a native sidecar | The sidecar sees its own endpoint terminate, and moves its callers | A `preStop` hook that signals the sidecar, which would then exit before its application |
| Ids | Pod names of a Deployment | A StatefulSet has numbered ids, and so more even key shares, but cannot start a new pod before it stops an old one. |

## The pod check under the real controllers

`deploy/check-pods` now replaces only the kubelet. Its 15 pods are five replicas, two Java services and two Node.js services with sidecars. Four clients send 55 to 105 requests/s, and never repeat one.
It lowers the services' `minReadySeconds` from 35 to 3. The first attempt found that the image lacked `jdk.security.auth`, without which a sidecar with TLS cannot start. These are all later runs:

| Step | Run | Duration | Succeeded | Failed | Slowest |
|---|---|--:|--:|--:|--:|
| Scale `prices` from 3 to 9 to 3 | B | 40 s | 2,448 | 0 | 0.3 s |
| Drain a node with a gateway and a replica | B | 26 s | 2,734 | 0 | 0.1 s |
| Deploy all four services | B | 77 s | 6,467 | 0 | 0.4 s |
| Replace the store and then the services by the same build, and finalize | A | 345 s | 20,231 | 0 | 2.5 s |
| The same from commit 2a18d022 to 8fb17b93 | C | 203 s | 18,916 | 0 | 1.1 s |
| Kill the API server for 10 s, and then replace all of `prices` | A | 132 s | 9,598 | 0 | 1.1 s |
| Kill the leader and a pod of each service, and then all replicas | A | 134 s | 2,817 | 1,419 | 2.9 s |
| The same | C | 76 s | 3,702 | 901 | 3.5 s |
| All steps in one run, at `6cce2ec0`, with a check that every gateway has hits at the end | D | 396 s | 41,519 | 543, all while pods were killed | 3.7 s |

Run A shared four cores with other work, and B and C had six cores to themselves. In each, no read was stale, every row had its last acknowledged value at the end (1,960, 729 and 1,376 rows), and each gateway's calls stayed in its zone.
Failures are expected while a killed pod is in the balancer and while all replicas are down. The load starts when the installation is ready, and both commits of the upgrade have the same cluster version.
