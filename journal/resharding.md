# Resharding

## State

The shard count changes offline, by a restore into a new cluster. Online resharding and the partition map are designed here and
**not built**. They add a protocol rule, which must go into the Spin model and the simulator first.

## The obstacle: a replica cannot compute a row's partition

A key's partition is its first `withPartitionParts(n)` parts, and `n` exists only in the clients' code. Neither 0.1.0's rows nor its requests
record it. `RowPlacement` deduces it, since a row rules out each count that would have put it on another shard; with one shard there is no
evidence, and the operator declares it. An online move needs the same step once, after which each shard keeps the counts in its log, writes carry
theirs, and a write with another count is refused.

## Partition map

- 16,384 partitions. A partition of one part is placed by that part's position on the routing ring (an integer times
  0x9E3779B97F4A7C15, unsigned), so an instance that owns a range of shops uses 2 to 4 shards. Others are placed by their hash.
  In the full-size simulation, 51,000 of 110,000 leased links go to the store; this is estimated to save 0.15 lease frames per request, and only for
  tables with one partition part.
- 0.1.0's `hash mod n` is no function of that position. A map is therefore `n` plus a list of position ranges with their shard; a key in no
  range is on shard `hash mod n`. An old store starts with no ranges, and migrates by ordinary moves. The unit of ownership is a range of one
  source shard.
- Each shard logs what it owns; there is no central copy. A client's map is a hint, which a `WRONG_SHARD` answer corrects.
- The shard count leaves the endpoint names and the `identity` file. A new shard owns nothing, which replaces `ShardCountCheck`.

## Moving a range from S to D

S's leader drives the move from a record in its log, so the command may die at any time and a successor continues.

| Step | Logged | If S's leader fails here |
|---|---|---|
| 1. Copy a view (as a backup does) to D, which hides rows that it does not own. Repeat for the keys written meanwhile until few remain | S: `MOVING` | D discards the rows, and the copy restarts |
| 2. Hold writes to the range. Pass one barrier for every grant in it, absent keys and all scans included. Send the last keys | | The same; nothing was given up |
| 3. Give up the range | S: `RELEASED` | The successor repeats step 4, which is idempotent |
| 4. D passes a barrier for its scans, and takes the range | D: `OWNED` | |
| 5. Delete the rows | S: deletions | The successor continues |

Writes to the range stop for steps 2 to 4: two barriers and two commits. Ranges move one at a time, so that few results are revoked at once.

## Details that decide correctness

- **Deduplication.** A write whose attempt at S is in doubt stays with S until S answers from its session table or with `WRONG_SHARD`. Only then
  does it go to D, under a new id. Sessions then need not move.
- **Scans across shards** could see a row twice or never. Each answer names what its shard owned, and the client repeats the scan unless these tile
  the key space. A backup checks the same.
- **Reclaiming (R17).** `RELEASED` must clear the history of changed keys, or a later leader of S would grant a moved key as unchanged.
- **Redirects belong in the route,** not in the handler's future: a get's call must not name a shard, and its partition becomes the routing hash. Unjoined
  writes and the sidecar's callbacks then need nothing new, and R16 can move an entry to D without revoking its dependents.
- **PostgreSQL blocks** are rows, and move with their keys. D must restore their barriers before it serves the range.
- Every client must know D's addresses before step 3, and a removed shard must keep redirecting until it has left the cluster file.
