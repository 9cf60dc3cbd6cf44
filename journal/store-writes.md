# The store's write path

**Problem.** One key must take 5,000 writes a second, and each write needs a barrier and a synced log entry, each of
which takes milliseconds. One write at a time would give a few hundred a second.

## Evaluate at the leader

Logging requests and evaluating them on every replica is the usual design. It was rejected without being built: the
barrier comes before the log, so the leader must already know whether a row changes, and early cutoff needs the next
value. It would also make every update function part of the replicated state machine, where a nondeterministic function
or a half-finished deploy makes replicas diverge. The log holds effects and replies instead. The price is a lock per key,
so batches on one key cannot overlap.

The next batch's barrier begins before the previous one is lifted. A key with queued writes thus issues no grants, and
its barriers are empty. The opposite order is a switch in 59e91dc, but was not measured.

## Group commit

An entry costs three disk syncs whatever its size. Commit 59e91dc has switches for a minimum interval between entries and
for a second outstanding entry. The workload was 3,000 independent updates a second through one gateway to one shard,
scored from 20 s to 35 s. The four variants ran at the same time, three times, on 32 cores with a load average of 42 to 53.

| Variant | Server CPU per write, µs | Write p50, ms | Write p99, ms |
|---|---|---|---|
| One outstanding entry | 544, 583, 565 | 3.3, 3.6, 3.0 | 59, 65, 34 |
| Two outstanding | 551, 594, 568 | 3.4, 3.6, 3.1 | 61, 22, 20 |
| One, at least 2 ms apart | 484, 520, 541 | 4.4, 4.2, 4.1 | 109, 73, 76 |
| One, at least 4 ms apart | 492, 503, 482 | 5.9, 6.1, 5.9 | 39, 61, 88 |

The guess was that an interval would halve the store's CPU. It saved 4 to 11% of the total at 2 ms, probably because commits
on the busy machine were slow enough to form batches anyway. 2 ms was chosen: 4 ms saves little more for another 1.7 ms of
latency. Its p99 was the worst in two runs, but p99 is not monotonic in the interval and looks like scheduling noise.
This comparison should be repeated on an idle machine.

## Snapshots

A copy of the rows would stall the event loop, and a persistent tree allocates a path per write. The rows are in a
concurrent skip list that a background thread iterates. Meanwhile the loop saves the old value of each row that it changes,
and those values are appended, which makes the snapshot exact.

## Faults found while writing it

- A holder sends one clock sample and then waits for a lease. If the replica was a follower at that time, the link would never
  get one. Closing such links on election would put pipelined writes in doubt, so the follower keeps the sample and replays it.
- Recording the shard count on disk is not enough. After raising the count the old shards refuse to start, but the added one
  has an empty disk and would report existing keys as absent. It now asks shard 0 first.
- The test that 5,000 readers cause at most four store reads once saw five under load. Its bound ignored the live audit's
  reads and the coalescer's second request after 50 ms; it now excludes the one and allows for the other by elapsed time.
- Leaders first returned to their preferred replica whenever it came back. On 12 machines at 4,000 requests/s that cost as much
  as the crash itself: read p99 was 2 to 3 s for 10 s while the caches refilled. They now move only while they hold few grants.

## An interval that follows the load

At 800 writes/s per shard, 2 ms collect fewer than two writes. The interval is now 0.5 ms per write of the previous entry, up to 2 ms (`36a9a50`). With only that traffic, on an idle
8-core machine, alternating in one cluster:

| Interval | Write p50 / p99, ms | Server CPU per write, µs |
|---|--:|--:|
| 2 ms | 1.72 / 4.0 | 666 |
| **By the previous entry** | 1.07 / 2.5 | 693 |
| None | 0.98 / 2.6 | 675 |
