# Backup and restore

## Problem

The only backup was a copy of all data directories of a stopped cluster.

## One instant for all shards

No write spans shards, but handlers order their writes: an order is stored after its stock is reserved. Independent snapshots could
hold the order without the reservation. So each leader finishes its outstanding entry, pauses its proposals and opens a view. When
all have, each is told to resume, and confirms by a quorum round that it still leads and was still paused. The pause ends by itself after
a second, so a dead command cannot stop the store.

| Option | Outcome |
|---|---|
| Copy each replica's snapshot and log | Not built. No common instant, and it needs access to every host |
| Timestamps on all writes | Not built. A cost on every write, for a rare operation |
| A brief pause | Chosen |

## Restoring through the write path

Writing data directories offline would be faster, but running instances might still hold leases from the old store, and it needs every
host. Ordinary writes pass the barrier, so the promise holds without a new rule. The price is that a restore is not atomic.
Reserved tables are left alone: deleting a live PostgreSQL block would unblock its keys.

## What a restore checks first

| Fault | Cause | Now |
|---|---|---|
| A truncated `backup.yaml` restored half of the rows, and deleted the rest | The rows of shards 0 and 1 of 4 are a valid store of 2 | The manifest states its shard count. For version 1, a shard file that it does not list is the evidence |
| A backup that did not fit failed after the deletions | Nothing knew the replicas' limit | The command asks every replica, and sums the rows per shard |
| A restore into a shard that was 60% full never finished | One pass in key order inserted before it deleted | A first pass only deletes and shrinks |
| A wrong `--partition-parts` hid rows | The store did not know the count | It is [recorded](resharding.md), and is in the backup. For an old backup, a wrong count makes calls fail with both counts |

One merge over all files replaced the separate paths for an equal and another shard count. It runs on one thread; the figures below predate it.

## Measurements

10 million small rows (170 MB) in one shard, real processes on 3 cores of a busy machine, one run each.

| | Result |
|---|---|
| Backup | 16 s. A concurrent writer saw p50 2.3 ms, p99 11 ms and at most 97 ms |
| Restore, with a scan and a write in turn for each batch | 92 s |
| Restore, with one merging scan and three batches in flight | 71 s; loading the same rows through a gateway took 69 s |

Killing the leader during a backup failed it and left no directory. A restore from one shard into two finished with every row although
both leaders were killed 2.5 s after the command started.
