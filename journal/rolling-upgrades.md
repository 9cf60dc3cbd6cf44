# Rolling upgrades

## Problem

Both earlier releases needed a joint restart of each shard, about 20 s of outage. The replication handshake had to equal
`pulse-replication/4`, and a replica rewrote its directory's format at its first start, so there was no rollback either. The type stamps
of rows change four formats at once, and the other side of the upgrade, commit 2d9a8184, can no longer be changed.

## Where the version lives

| Option | Result |
|---|---|
| A layout row `$version` in each shard's log | Rejected after reading 2d9a8184: it throws on an unknown layout row, also in another shard's answer to a layout query. A follower appends the row and the entries after it before it applies any, so its directory would hold new data and still say format 4. Services, the client that moves partitions, and a shard that missed a finalization would each need a rule of their own. |
| A new log command | The same, and an old follower would stop on it after storing it. |
| A version that only rises, is announced on every connection before its data, and is synced on receipt | Chosen. One rule covers followers, snapshots, relays, services, added shards, moves and an interrupted finalization. |

The first option needed the third anyway, to mark a follower's directory in time. Once that existed, the row added nothing: entries hold
effects, so applying one never depends on the version. A leader that has an entry of version 2 has version 2.

The cost is that the version is contagious. A frame raises it, and the handshake does not, because a handshake is sent before its sender has checked
the peer's cluster, state directory and deployment. The warm-up clusters start at the latest version, so the version belongs to a
transport and not to the process; one shared value would have finalized every upgrade 20 s after the first restart.

## Discovering a newer replica

2d9a8184 compares the first line of its handshake exactly, parses the second as a UUID, compares the third, and closes on an unknown
message type. It does not check for trailing bytes, and ignores a pong that precedes its peer's status. The version message is therefore
a pong with two more bytes. Trying `/5` first and falling back would have logged a warning per reconnection, and delayed each by a retry.

A new store takes the least version of all its replicas. Each empty shard reports that of its own in a row without the `$` prefix, which 2d9a8184 ignores.

## The commit

`bin/build-cli` builds once per hash of the sources. A commit in that hash would rebuild after each change of the docs, and the commit of the first build
would be outdated. So `bin/pulse` passes the current commit in the environment, and the one that `bin/maven` writes into a resource serves archives and
libraries. `git archive` writes it into `bin/find-commit`.

## What remains of wire version 2

Nothing. `Grantor` and `HolderMonitor` kept one check each until `6802b71a`, because the simulator drew a random number per link to exercise them, and
removing that draw changes the schedule of every regression seed. The last remnant was the decoder's acceptance of a frame without revocations.

## Results

`RollingUpgradeTest` restarts ten processes 32 times on four cores, in 275 s. One run had 92,987 requests, 43,518 of them hits and 18,076 writes, and
none failed or was stale. Its first run showed that the old `pulse store backup` still worked after finalization, because it uses admin requests and no link. Those requests now state the sender's version.
