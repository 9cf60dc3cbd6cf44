# Choosing the Raft library

## Problem

Earlier throw-away programs put a lone log entry at 2.1 ms of CPU on SOFAJRaft 1.4.1 and 3.3 ms on Ratis 3.3.1, against
a budget of about 0.2 ms for a whole request. Raft traffic also had to use our channel factory (TLS, fault injection) and
no object deserialization, and recovery needed a place to filter votes.

## Options

Three replicas in one JVM on one ext4 virtual disk, 256-byte entries, closed loop. Three alternating runs on a shared
32-core machine; the third ran beside other heavy work.

| | SOFAJRaft 1.4.1, defaults | MicroRaft 0.9 with our disk and network |
|---|---|---|
| CPU per lone entry (µs) | 2,534 / 3,878 / 7,546 | 607 / 611 / 766 |
| Lone entry p50 (µs) | 1,175 / 1,568 / 2,396 | 429 / 443 / 578 |
| CPU per entry, 256 outstanding (µs) | 37 / 38 / 63 | 8.5 / 11 / 18 |
| Threads | 140 to 151 in the JVM | one loop per replica, and disk threads on demand |
| Jars | 73 MiB | 0.2 MiB |

Ratis was not measured again, as it had been the slower of the two.

## Decision

MicroRaft. It is a single-threaded core with no I/O, so the store, the origin manager and Raft share one thread, and
every message passes through our code. The price: the log files, snapshots and wire format are ours to get right, and the
project is small. Its history has quiet stretches of most of a year, and 0.9 fixes real safety bugs (linearizable queries
confirmed by older acknowledgements, responses from earlier terms), so no earlier version will do.

Reading its source before writing the adapter found these, several of which need its internal classes:

| MicroRaft | Here |
|---|---|
| Timeouts are whole seconds | A logical clock with 100 ms per second, which skips missed ticks |
| The leader's flush blocks its thread | Replaced by a background sync |
| Snapshots block, stay in memory and are triggered by entry count | Written to files in the background, by bytes |
| Its snapshot keeps a fixed number of entries, even if they are already truncated, which exposes empty slots. `RandomFaultTest` hit this once; at default settings it needs a start or a snapshot download shortly before every 524,288th entry | We set the snapshot first, so it skips its own |
| Finds the end of a follower's log with one round trip per entry | Messages carry the sender's last index |
| Never lowers a follower's match index | Reset on every new connection |
| Ignores a chunk request that arrives after a retransmission | Our own handler |
| Continues after an exception from the state machine | The replica stops |
| Its ring buffer silently overwrites an overlong restored log | Sized from the restored log |

Its membership changes are not used. Recovery already makes an empty disk safe, so a replacement is the same id at a new
address, and the cluster file stays the only record of membership. A shard [grows](adding-replicas.md) in the same way.
