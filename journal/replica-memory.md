# Keeping a replica within its heap, and its files readable

## Problem

Three faults of 0.1.0 left a shard unable to restart.

1. A 512 MiB replica was filled to its row limit (a third of the heap) with values of 530 KB, which were then overwritten. Two
   replicas ran out of memory, and again at each start.
2. A log segment above 2 GiB failed in `Files.readAllBytes`.
3. One flipped byte in the leader's snapshot stopped the healthy follower that downloaded it, at every attempt.

## Heap

G1 gives an array above half a region whole regions, so a 530 KB value occupies 1 MiB. That was only one of four causes:

| Consumer | Before | Now |
|---|---|---|
| Rows | Counted H/3, occupied up to 2H/3 | H/3: values above 32 KiB are stored as chunks |
| Log before a snapshot | Half the snapshot, occupying up to H/3 | H/6: arrays above 256 KiB count twice |
| Log while a snapshot is written | Unbounded: writes can outrun the snapshot | H/12, then large entries wait |
| Old values that an open snapshot keeps | Unbounded, for the same reason | At most the log's growth |
| Queued writes | 64 MiB, occupying up to 128 | H/16, occupying up to H/8 |

| Option for rows | Outcome |
|---|---|
| Count whole regions | Not built. It depends on the collector, halves the capacity, and a store that 0.1.0 filled would still not open |
| Chunks | Chosen. A read of a large value costs one more copy |
| Off-heap rows | Not built. It needs an allocator and pinning, and [would not end long pauses](collector-pauses.md) |

A follower whose log is full treats an append as a heartbeat without a flow control number, so the leader repeats it after its
backoff and no election starts. Blocking the follower's loop instead would depose the leader, because all replicas take their
snapshots at the same index. Entries up to 4 KiB never wait, so a new leader can always commit its first records.

On real processes with `-Xmx512m`, 338 rows were overwritten six times by 24 clients: no replica failed, no leader changed, and a
restart found every acknowledged value. 93 of 2,028 writes got 503 on a disk shared with other work.

## Segments

They are mapped, and records are consumed one batch at a time. A sibling: a snapshot could start in the middle of a replay and
copy the rest of the log into one batch. It now starts only at the commit index.

## A damaged snapshot

| Option | Outcome |
|---|---|
| The leader stops and quarantines its files | Not built. With the lagging follower that leaves one usable replica |
| The follower discards the download | Not built. It would fetch the same bytes forever |
| The leader keeps a checksum per chunk, and rewrites the file from memory | Chosen. No format change, no election |

Two snapshots of one index need not have the same bytes, so the leader first logs an empty entry.
