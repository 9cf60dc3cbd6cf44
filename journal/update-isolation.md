# Isolating update and initial value functions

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

## Initial value functions

They ran inside a step of the origin manager, so an endless one froze the leader too. Most gets of the benchmarks call one, so it must stay cheap.

| Option | Outcome |
|---|---|
| One scheduled run per get | Not built. A virtual thread for every get |
| Compute the value before the get, if the row is absent | Not built. The row can be deleted while the get waits for a proposal |
| The get finds the row absent, leaves the manager, and starts again with the value. One run computes a table's waiting keys | Chosen |

Gets of one key share a computation. Otherwise four retries of one bad key would disable the table. A delete no longer takes part in early cutoff if
its table has initial values, because the barrier would have to compute one.

Leader CPU per uncached get of an initial value, in µs; three alternating runs on 3 cores of a busy machine. The later build has other changes too.

| Connections | Before | Isolated |
|--:|---|---|
| 32 | 7.0, 6.2, 6.5 | 6.3, 7.5, 6.6 |
| 1 | 116, 52, 89 | 70, 85, 96 |

The ranges overlap. With an endless function, no call of another key failed and the leader kept its term. For the first 3 s, those calls took up to
0.6 s. I suspected admission, but these were collector pauses; the function allocated in its loop. During a second such key, the slowest took 89 ms.
