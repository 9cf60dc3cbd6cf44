# Routing by the store's partitions

## Problem

Every instance that uses the store linked to all 100 shards. Those were 66,000 of the 118,000 leased links, each with two renewals a second, and
kept lease frames at 0.63 per request. The target is 0.5.

## Options

**Wrong guess: the store must follow the ring.** That [moves nearly every row](resharding.md) of a released store, so it was twice left unbuilt. But the ring can follow the
store: a partition's hash ignores the table's name, so a routing key can take the position of its partition. Routing affects only the hit rate, so nothing migrates.

[Simulated](scale-simulation.md) at full size, seconds 120 to 180, one seed; the switches are in `f3902b8`.

| Routing key | Key share | Calls | Frames | Lease frames | Leased links |
|---|--:|--:|--:|--:|--:|
| The first argument | 0.1 | 3.91 | 9.26 | 0.63 | 119,000 |
| **The row's `Key`, where the first argument is the whole key** | 0.1 | 3.91 | 9.10 | 0.47 | 91,000 |
| The same | 0.03 | 3.94 | 9.15 | 0.41 | 89,000 |
| Also a shop's rows on one shard, by `withPartitionParts(1)` | 0.03 | 4.28 | 10.32 | 0.34 | 71,000 |

`campaigns` went from 10,600 possible store links to 520. A shop's rows on one shard lost at a tenth of the size too (3.24 calls against 2.87): a hash
spreads five shops per shard unevenly, and the fullest leaders evict. With larger budgets it would save 0.07 frames.

Numbers are not routed by partition by default. Their Fibonacci hash spreads a few hundred consecutive tenants evenly, where a random hash gives the
busiest of 200 instances [three times the mean](scaling.md#routing).

## What remains

`store_db` and `price_db` keep 33,000 store links. After a resharding, an instance's
partitions are spread over the shards that took parts of them; that was not measured.
