# Resharding

## Problem

A key was on shard `hash mod n`, so the count changed only by a restore into a new cluster. The goal: no lost write, no stale read, and no key
unavailable for more than a lease, whichever process fails at whichever step.

## A replica could not compute a row's partition

The argument of `withPartitionParts` existed only in the clients' code. Every call now carries it. A shard logs it with a table's first write,
or with the first read that finds a row of an earlier release, and then refuses a count that would place a key elsewhere. A read that finds
nothing records nothing, so a mistaken read cannot bind an empty table. For an unused old table the count is deduced from where its rows are; one
shard gives no evidence, and the operator declares it.

## Partition map

| Question | Options | Choice |
|---|---|---|
| Partition of a key | (a) One of 16,384 positions on the routing ring, so that an instance's shops are on few shards. Estimated to save 0.15 lease frames per request, but nearly every row of a released store would move. (b) `hash mod n` for the initial `n`, subdivided by the top 14 bits | (b): a released store already has the initial map, and only the necessary rows move. (a) is not built; [the ring follows the store](routing-by-partition.md) instead |
| Where the initial `n` is kept | In the log: needs a migration of `identity`, a state without a map, and clients that start from a guess. In the cluster file: one more line, which `identity` already guards | The file |
| Order of moves | One global epoch, which two commands could fork; or a version per partition | Per partition. Maps merge in any order, and there is no coordinator |
| How a shard logs it | New commands, or rows with reserved keys | Rows: compare-and-set, deduplication, snapshots and backups needed no change |
| Who drives a move | The command, whose death after the release would leave a range without a server; or the source's leader | The leader, as blocking code with an ordinary store client |

`RangeMove` lists the steps.

## Ending the grants of a range

| Option | Outcome |
|---|---|
| Hand over leadership, and refuse to reclaim the range's keys | No new rule, but each move pauses all writes of the shard. Not built |
| Freeze the range, then pass a barrier | One dead holder freezes it for a lease, plus the copy. Not built |
| A barrier by filter, while reads go unsaved and writes continue; freeze afterwards | Chosen. The freeze is one batch and two commits, and is undone after an eighth of a lease if the destination is slow |

Reads are frozen before the release is proposed. Otherwise a deposed leader could still answer within its lease while the destination takes writes.
A change of the map counts as a change of every key for R17, or a holder that missed its invalidation would reclaim an absent key that has moved.

## Details that decide correctness

- **Deduplication.** A write leaves a shard only on a redirect that the shard has recorded as its reply, and then takes a new id. Sessions do not move.
- **Scans across shards.** The first design let each answer name what its shard owned. That needs a barrier for the destination's scans inside the
  unavailable period. Now the request names the ownership that it expects, so an old cached answer stays true, and belongs to another call.
- **Deposed drivers.** Each remote write expects a layout row that a later attempt replaces.
- **Removed shards.** Shard 0 learns of every move. It redirects for shards that are gone, and an empty shard starts from its map; a shard that is
  removed and added again would otherwise claim its initial partitions.
- **A source that dies after the release.** A client that knows the new version proves the release, so the destination starts serving by itself.

## Measurements

Real processes, all on 2 cores with the client compiler only, six clients that check every get, scan and increment. One run each.

| Run | Failed requests | Slowest request |
|---|--:|--:|
| 150,000 rows of disk format 2: 1 to 2, 2 to 3 and 3 to 1 shards (8, 16 and 11 s) | 0 | 457 ms |
| 30,000 rows: either leader killed at each of the 7 steps | 0 | 617 ms, and 600 ms in a second run |
| Either leader paused for 3 s at 4 steps | 0 | 775 ms. It was 1,930 ms while repeated pauses lengthened the election timeout |
| The command killed, and run again | 0 | 106 ms |

No reply was wrong, also with a paused gateway and with all replicas killed in a freeze. These runs found two faults that the tests had not:

- The slowest request was first 2.3 s after a kill, and 2.7 s after a pause. The driver's and the command's links were registered (R10) and never
  retired, so the successor waited a whole lease. Their scans now take a quorum round, and register nothing.
- Removing a shard stopped all hits. The leader search during its drain left one grant, for which the holders then waited. A shard that owns nothing now grants nothing.

## Model checking

The seeded simulator has its own model of a shard, so a move there would test a second implementation, on a sample of schedules. The risks are in
a few steps of two leaders, which Spin can exhaust. `resharding.pml` asserts that whatever any leader or holder would serve is the last committed
value. It found no fault. Each of the 13 conditions that it can omit is necessary; the hardest to violate was the freeze of reads, after 548,637
states. The Java code is tied to the model only by `ReshardTest`, which fails without the freeze, the revocation or the end of the history.

## Open

- A move revokes all scans of its source. A scan within one unmoved partition could be spared.
- The range's results are revoked, although R16 could carry them to the destination.
- Each move iterates over all keys of its source twice. Neither that nor the load of the misses was measured at full size.
