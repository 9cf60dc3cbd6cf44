# Which follower succeeds a leader

## Problem

On [45 machines](holiday-tenth.md), one zone's pause and another's crash left the third with 8 of 10 leaders, and its pause then failed 56% of the requests. Among followers with equal logs, the lowest hash of the id won.
Applying that rule to the run's replica ids gives exactly 8, 0 and 2, so neither timing nor log lengths were needed to explain it. The simulation had not shown this, because its log let the first timer win.

## Options

Cells are the leaders of the three zones. The rows for the hash and the list are calculated, and the last is from one simulated run each (`LeaderPlacementTest`).

| Order among equal logs | 10 shards, zone 2 lost | Zone 2 back, zone 1 lost | 100 shards, zone 2 lost | Zone 2 back, zone 1 lost |
|---|---|---|---|---|
| The hash of the id | 5, 5, 0 | 8, 0, 2 | 49, 51, 0 | 83, 0, 17 |
| The shard's replica list, as it is | 7, 3, 0 | 7, 0, 3 | 67, 33, 0 | 67, 0, 33 |
| **The preferred replica, then the zone with the fewest leaders** | 5, 5, 0 | 6, 0, 4 | 51, 49, 0 | 67, 0, 33 |

With the hash, the loss of zone 1 alone gave 60, 0 and 40. The first plan was to swap the second and third replica of every other shard. That is even only for the lists that the launcher generates. Counting leaders works for any
cluster file, and for hosts where there are no zones.

The order is static, so after two faults in a row one zone leads two thirds until the leaders return. Using the present leaders would need every replica to know those of all shards. That was not built.

## The latest log still wins

Raft lets no follower vote for an earlier log. With five real replicas, a write every 2 ms, and the leader and one follower paused, the first in the order won 22 of 24 elections.
The winner could hand over before it serves. That was not built, because its successor would count the [wait for leases](zone-failover.md) from the handover, which adds the election's 0.6 s to every write.
