# What a new leader does per key

## Problem

On 45 machines with 8 million stored rows, the pause of a zone cost 14 checkout-seconds, and most requests failed for 20 s. The metrics of the two shards that lost their leader show why. Each had 560,000 grants.
One had three successive leaders within 10 s, and the other had three terms. Some holders moved their entries twice, because every new term starts the reclaims again.

A new leader is slow while it answers reclaims and the calls that have waited. Its followers took that for a slow host, and replaced it. The metrics do not say whether it counted as slow or as silent.

## Changes

**A successor may be slow for 5 s.** Its followers still replace it if it is silent. This was not measured on real machines.

**A reclaim costs less.** The figures are CPU times of one thread for 400,000 keys from 26 holders, two of which share each key. They come from a throw-away program with the production classes, on a busy machine, as the range of three to five repetitions.

| Variant | Decode and answer, ms |
|---|--:|
| One index of all reclaimed keys, which also finds the keys whose result is already reserved | 173 to 182 |
| The same index without that search | 141 to 157 |
| No index, which is not correct | 96 to 100 |
| **An index per frame, and one check of the budget per frame** (prototype) | 69 to 76 |

The large index missed the CPU's caches for every key, and one of 4,096 keys does not. The price is that a barrier searches every frame whose grants have no results yet, which is about a hundred for 15 s.
The holders therefore send 4,096 keys in a frame, where they sent 512. The leader's slices have a quarter as many keys, so that it answers its followers between them.

Without the search, the leader cannot reserve memory for each distinct key. Reserving it for each grant would make a full leader refuse keys that had fitted its predecessor. So it reserves only the frame's own arrays. A result that later
does not fit is created all the same, and revoked at once, because a barrier needs something to wait for. Its bytes stay outside the budget until the holder has acknowledged.

## Not built

| Option | Why not |
|---|---|
| A frame with packed keys, which needs no object per key | It would save a third of the rest, and the old frame must stay for upgrades. |
| The leader adopts a whole link, sends the keys that have changed, and invalidates by key through a Bloom filter until the holder has reclaimed | It removes the rest, and the holder's work of 2.5 µs per entry. But it needs three frames, and new rules for retiring a link and for several entries of one key. The [suspensions](failover-without-suspension.md) cost far more CPU time, and went first. |
| The leader searches the holder's sorted hashes for each changed key | A thousand changes in each of 330 links are as many searches as there are keys. |
