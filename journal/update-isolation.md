# Isolating update functions

## Problem

Update functions ran inside the leader's iteration hook. One that computed for 4 s stalled the shard. One that never returned froze the leader,
and its successor when the client retried.

| Option | Outcome |
|---|---|
| Always use a worker | Two thread hand-offs for every write. Not built |
| A preemptible task alone | A 20 ms function is never preempted, and many of them still starve the loop. Not built |
| One scheduled run per write | A hot key's batch of 4,096 writes becomes 4,096 runs in sequence. Not built |
| One run per batch, under the handlers' scheduler | Chosen. It already has the profile, the budget, preemption and a worker queue per function |

The batch's keys are locked and the rows are in a concurrent map, so only the session table and the ownership had to be read in advance. A batch
starts no write after 50 ms, so that a timeout blames the right one. A thread cannot be stopped. Restarting the replica would free it, but a
repeated bad argument would then take the quorum, so the leader refuses that one function instead.

## Measurements

Real processes on 2 cores. During a 4 s function and an endless one, the slowest other write took 94 ms, and none failed.

Leader CPU per update, with every update in its own batch, which is the worst case; three alternating runs:

| Version | µs |
|---|---|
| Before | 35.0, 41.8, 35.1 |
| Isolated | 41.4, 51.2, 31.2 |
| With the partition map and other changes too | 39.8, 42.6, 38.4 |

The ranges overlap. A profile puts about 4% of the leader's Java samples in creating and mounting the virtual threads, which a function does not need.

## Open

Initial value functions still run on the event loop, because a get is evaluated inside a step of the origin manager. An endless one stalls the
leader, which `/readyz` and the log report.
