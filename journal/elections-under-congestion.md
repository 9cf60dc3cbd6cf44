# Elections under congestion

## Problem

The collapse at full size had 341 elections in three minutes on healthy machines, and 38 to 64 replicas were not ready. Each new term closes every
client's link. These causes come from reading the code, MicroRaft's included:

| Cause | Change |
|---|---|
| Followers timed out after 0.6 s, even if they heard nobody at all | Silence counts only while the other follower is heard |
| A leader stepped down after 1.2 s without a quorum, although its lease limit already protects reads | 30 s |
| While an append is unanswered, the next follows a chain of up to eight timers. At 80 ms per loop iteration, that exceeds the followers' timeout | An append at least every third tick |
| A follower granted a pre-vote, received a late heartbeat, and refused the vote. The candidate's term then deposed the leader without a successor | Votes are not refused for that reason |
| A leader with a steady delay was never silent, so it stayed | Followers compare round trips |
| The preferred replica took over when the leader had few grants, which is also true just after a disturbance | Not within a minute of a timeout |

A replica is not ready while it knows no leader, so the first two rows also explain the readiness figure.

## Options for a slow leader

| Option | Verdict |
|---|---|
| Longer timeouts for all | Not built. A paused leader would outlast its leases, and a delayed one would stay. |
| The leader measures its commit latency and hands over | Not built. It cannot tell its own delay from the network's, and a handover needs several of its slow messages. |
| Each replica pings both peers; a follower objects if only the leader is slow | Chosen. It adds 120 small messages a second per shard. |

A follower keeps following a slow leader while it asks for pre-votes, so one bad connection changes nothing. A leader whose loop takes over 300 ms in
every iteration for a second looks like a delayed one, and is replaced too. Longer timeouts then limit repetition.

The first version lengthened the timeouts after every replacement. Three pauses of 3 s, 11 s apart, then delayed writes by 864, 1,180 and 1,873 ms,
although no timeout would have saved those terms. They now lengthen only if the old leader is heard again within 1.8 s.

## Gain of this change alone

Six real processes at 1,800 requests/s, in three alternating runs on three cores of a busy machine. The leader's packets are delayed by 400 to 450 ms
for 8 s. Then each pair of replicas pauses for 4 s. "After" is `0124600` with `290d2f1` to `c6363da`; the table's rules were not measured apart.

| | Before (`0124600`) | After |
|---|---|---|
| Elections during the delay | 0, 0, 0 | 1, 1, 1 |
| Write p50 in its sixth second, ms | 1,622, 1,597, 1,614 | 3.3, 2.5, 3.9 |
| Elections during the pauses | 1, 1, 1 | 0, 0, 0 |
| Failed requests during the pauses | 17,155, 17,113, 18,726 | 13,781, 13,535, 15,420 |

In one brownout run on 45 machines, the delayed leader was replaced 0.9 s after the fault began, and its shard had no other election. There had been five.

## Keeping a delayed leader

Replacing it quickly was the wrong aim on busy hosts. With 4 s leases and the warm-up, 46% of the requests during that delay still failed in one run on 45
machines. The successor's host was 85% busy, and it reclaimed only 70,000 keys a second. A delay of 900 ms lapses no lease of 4 s, so the limits now grow with
the lease: silence of 1.3 s, a round trip of 1.3 s, or any delay for 20 s. The figures above are for 2 s leases, where nothing changes.

In one run of the six processes with 4 s leases, a delay of 600 to 900 ms for 8 s caused no election and no error, and the slowest write took 4.0 s. The price is
a paused leader, which now delayed writes by 1.7 s.

## Raft's own traffic

Reasoned, not measured:

- An unanswered append is repeated at most ten times a second, and not at all above 512 KiB of queued output. A busy shard normally sends hundreds,
  so congestion lowers its packet rate. Only the bytes multiply, by about three at a delay of 600 ms.
- A follower needs a snapshot only when it is over 2 MiB behind, which is about 10 s of one shard's writes at full size.
- Taking a snapshot copies only the session table on the event loop. All three replicas do take it at the same index, and followers sync on their
  loops. But the shards of the 45-machine runs take more writes each than at full size, and ran for 12 minutes without a stall.

So the first stall at 331,000 requests/s remains unexplained. Any delay of 300 ms sufficed to start the [relays](leader-search.md).

## A flaky test

`busyLeaderSurvivesAResetOfItsConnections` iterated over a live group of channels, so under load it could also close the probes that its first closes
had caused. Resetting twice on purpose made it fail. A firewall can do the same, so a follower now needs two failed probes in a row.
