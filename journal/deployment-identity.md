# Which processes belong to one deployment

## Problem

Production and staging often run the same cluster file, with the same name and ids, in two DNS domains. When a stale record of
production's service named a pod of staging, production linked to it: in a model tester's script, 11 of 20 acknowledged writes went to
staging's store. Only replicas reported a store id. Admin requests did not even name the cluster, so `pulse cache off` could reach staging.

## Options

None of the rejected options was built; the reasons are arguments.

| Option | Why not, or why |
|---|---|
| A `deployment_id` in the cluster file | The file is the thing that gets copied. A default would be equal again. |
| Every instance learns the store id at its start and reports it | An instance that starts during a store outage could link to nobody, although PostgreSQL services must then serve uncached. 2,500 instances would each open three more connections. A staging store that was cloned from production's volumes has the same id. A recreated store needs a rule for forgetting the id. |
| Compare the resolved addresses of shard 0 | Needs no answer from the store, and no state. But processes behind proxies or address translation list different addresses for one store, and could never link. |
| Compare random ids of the replicas' processes | Exact, but each restart changes them, so a remembered identity is useless during an outage. Released replicas report none. |
| **The addresses first, and what the replicas report if they differ** | Chosen. |

## Decision

One predicate, `DeploymentIdentity.matches`, has two sources. The *listed* identity comes from the cluster file. Two of three equal addresses
are needed: one may have been reused, and all three are not equal while a replica is being replaced. A loopback address is qualified by the
boot id and network namespace, since two pods with local proxies list the same ones.

If the listed identities differ, both ends ask shard 0 and exchange the *reported* identity before the link is established: the store id, and the
addresses that the replicas give for each other. The addresses expose a clone. Both ends evaluate the same symmetric predicate on the same
two handshakes, so no negotiation is needed. Frames stay queued meanwhile, so a first call through proxies does not fail.

My first version completed the lookup on any two replicas with one id. With a clone at one reused replica address, that pair mixed both
deployments' addresses, and matched either. My second preferred a pair that agrees on the third replica's address, but [still used another](bugs/identity-mixes-two-deployments.md) after 0.5 s. Now only an agreeing pair or all three replicas count.

## Result and cost

- The tester's script now shows 0 of 20 foreign reads and 0 of 20 misplaced writes.
- Ordinary deployments open no further connection. A handshake grows by about 100 bytes, or 250 on loopback.
- Behind proxies, a new link takes one more round trip and at most three probes per 0.5 s. Such a process links to nobody until two replicas of shard 0 have answered it once.
- A cluster without a store has nothing to compare. Its name and certificates remain its only identity, as for any HTTP service. A peer of the previous release sends no identity and is accepted, because upgrades are rolling.

## What a tester found

The fallback after 0.5 s was wrong: with a clone at one address and a second replica down, it paired one replica of each deployment, and production
wrote to staging. My repair required that two replicas agree, or that all three answer. That left a hole: replicas that each list
their own proxies never agree, so a clone among the three was accepted.

Both faults had one cause. The reported identity was the *union* of the addresses that the replicas gave, so one foreign replica contributed two
addresses, which is a match. It now has one entry per replica: its id, its store id and a digest of the addresses that it lists. A foreign replica
contributes one entry, the same majority predicate serves both forms and five replicas, and the rule for which answers may be combined is gone.
The digest includes the replica's listed identity, whose loopback addresses name the network namespace. Without that, a clone whose replicas
all use the same local proxy ports would have equal digests.

I considered counting a replica as equal if any one of its addresses is. That is wrong: after a clone takes over an address, the replicas of both
stores list it. The cost of whole digests is that moving a replica changes all of them. A process behind proxies that last asked before the move
cannot link to one that asked after it, until a majority of shard 0 answers again.
