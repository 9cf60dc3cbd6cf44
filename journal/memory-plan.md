# One memory plan per process

## Problem

Sixteen classes each read the maximum heap and took a share of it, so no place showed the whole. The heap itself ignored a container's limit. An instance in the chart's 1 GiB container cached at most 96 MiB,
larger budgets could exceed the limit without a message, and a replica with 4 GiB had a heap of 1 GiB, of which its rows could use a third.

## Decision

`HeapShare` lists every share, with unchanged values. `MemoryPlan` derives the heap from the container's limit, and the budgets from that heap. The options below were compared by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Which memory is the process's own? | A control group's limit, if the cluster file lists no other process on the host | The host's memory divided by its processes. Instances that are found by DNS do not know their neighbors, and a small cluster on a workstation would cache gigabytes. |
| Where do the default budgets come from? | The launcher passes their sum in a system property. | The maximum heap of the running JVM. An embedding application, or a user who raised `-Xmx` for other data, would lose that memory to the cache. |
| What if configured budgets exceed the limit? | They shrink in proportion, with a warning. | Refusing to start. A deployment whose caches never filled would fail at its upgrade. |
| How much of the heap do the budgets get? | Half of what exceeds 256 MiB | Two thirds, the inverse of the rule without a limit. A leader's rows, log and grants could then take 83% of its heap. |

The 70% and the 96 MiB are estimates of what the JVM needs outside its heap. One run of `collector-pauses.yaml` at 2,400 requests/s used the heap and budgets of a 512 MiB container. Its seven processes peaked at 282 to 398 MiB
resident.

Two more runs used that heap and those budgets with one gateway, one service and three replicas, on four cores shared with other work. They offered several times the load that was served.

| Run | Peak resident memory of the instances | Of the replicas |
|---|--:|--:|
| 8 and 16 kB responses, 4 kB rows, up to 12,000 requests/s for 150 s | 453 and 458 MiB | 447 to 476 MiB |
| 30 kB rows and 60% writes, so that the shard was full after 25 s, up to 6,000 requests/s for 180 s | 448 and 451 MiB | 449 to 479 MiB |

Every process outlasted the load, and the first run's history had no violation. The second history was not checked: after the load, the harness read the final rows
in pages of 2,000, or 60 MB, and the leader ran out of heap in that benchmark route.

The margin to 512 MiB was 33 MiB at worst, and a control group also counts socket buffers and page tables, which these figures omit. No process has run under a real limit, so the
detection of one is tested only with given values.
