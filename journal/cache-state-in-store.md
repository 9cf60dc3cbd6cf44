# Cache overrides and audit failures are a row of the store

## Problem

Each instance saved its overrides in a file beside the cluster file, and instances exchanged them with samples of their peers and three
backups. That was a second replication protocol, and two of its tests still failed. With a read-only directory, such as a Kubernetes ConfigMap, an
`off` ended when all instances stopped. An instance on a new host that started first cached what an operator had switched off.

## Decision

One reserved row holds the state, and an instance caches nothing until it has read it. A command is still applied directly, so `off` needs no quorum.

| How a running instance learns of a change | Result, by argument |
|---|---|
| Only by the command | An instance that starts between the push and the save misses it for good, and audit failures need a second push. |
| An uncached read every second | 2,500 reads a second on one shard at 2,500 instances. |
| Every result depends on the row | Immediate, but an outage of one shard would end all hits. |
| **A cached read every second, on which no result depends** | Chosen. The store is asked only after a change. The cost is a link and a lease from each instance to that shard's leader, which was not measured at scale. |

The plan was to delete the list of timestamped changes too. It stayed as the row's value, because three things need its order: a command arrives
both directly and through the store; a command without a quorum is saved later; and the old files may be read-only, so a `reset` in the
store must override them at every start. The same format lets an instance of the previous release copy the state from a new one, which
keeps an override through a rollback.

If every recipient of a command saved it, they would all race on one row. So the command has one of them save it, and the others try only after
5 to 10 s, if the row still lacks the change.

Waiting for the first read within a process's start would delay `pulse up`, which limits concurrent starts. Instead readiness waits for up to
2 s, and `pulse up` waits for the read once the store is running.

## Measurements

Three instances and one shard, as separate processes, with a read every 10 ms through two services:

| Case | Result |
|---|---|
| All three replicas paused for 15 s | 1,257 of 1,257 reads were hits. |
| The leader killed, 8 s | 646 of 646 reads were hits. |
| `pulse cache off` during the pause | Applied, exit status 1 after 1.6 s. After the replicas resumed and all instances restarted, it still applied. |
| An override of the previous release, a rolling upgrade, then a full restart without the files | It still applied, and also after the rollback of one instance. |

## The lease that was not measured

[On 450 machines](holiday-full-size.md), that link and lease brought the cluster down. The row's leader had 2,520 holders, where the others had about 450. It sent 6,000 leases a second, its host reached
the network's packet limit, and the shard had 23 elections in 170 s, because each successor had to take the same 2,520 links. Every instance had a late store link, so every instance announced an outage.
The simulation does not run the synchronizer, and a tenth of the size has only 250 holders.

| Option | Outcome |
|---|---|
| A tree of instances that ask each other's admin address | Not built. It is the second replication protocol again, and a lost zone cuts a third of its branches. |
| An uncached read, less often | Not built. Each read would commit the link's registration and its removal, so an idle cluster would keep writing its log. |
| **The same cached read, at an interval that keeps about 200 leases at once** | Chosen. A link on which nothing depends ends its lease after 6.5 s. Clusters of up to 200 instances are unchanged. |

The price is that an instance of a large cluster learns of a missed command, or of another's audit failure, after up to two minutes. Commands still apply directly, and each instance still audits itself.
