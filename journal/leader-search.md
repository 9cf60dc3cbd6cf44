# One leader search per process

## Problem

In the collapse at full size, the store's clients made most of 1.1 to 1.5 million retries a second. It began with 700,000 and 440,000 frames
from one shard's followers. Two rules of the client account for both, by reading:

- Each call searched for the leader alone, about 28 times in 5 s, and held its handler meanwhile.
- One ping that took 300 ms made the leader "unreachable". A follower still named it, so every outstanding and later call went through that
  follower. A slow leader got its backlog twice, and each client opened a second link to it.

## Options

| Search | Verdict |
|---|---|
| One probe at a time, around the replicas, with back-off | Not built. Resuming within 300 ms needs 10 probes/s from each of 2,500 clients, which is a host's whole packet rate. |
| One probe per replica, held there until it leads or 1 s has passed | Chosen. Under 3 probes/s per client, and the new leader answers at once. No redirect has to be followed. |

Replicas used to hold every request during an election. They now hold only probes. A probe bypasses the link's request table, where its age would
cause ten pings a second and count as congestion.

| Telling unreachable from slow | Verdict |
|---|---|
| A longer timeout | Not built. Congestion exceeds any timeout. |
| A race: the direct probe has a lead of 1 s, and calls are relayed only if a relayed probe still wins | Chosen. A real partial partition costs about 1.5 s instead of 0.5 s. |

Calls fail at once after 2 s. A fixed limit would also fail a restore, so it is 40% of the call's timeout if that is more. The queue is empty after a
long outage, so there is no burst to pace when the leader returns. The price is that calls fail which a 4 s outage would only have delayed.

One token bucket covers a process's hedges, probes and reconnects. Probes have a reserve, because otherwise hedges could keep a shard from being
found. Sending a call to a newly found leader is not charged: a refusal there would fail requests in every failover.

## Gain of this change alone

`ShardOutageTest`, one run each:

| | Before (`8b580dd`) | After |
|---|--:|--:|
| Frames from a client with 1,000 reads for a shard without a majority, until a write has failed | 29,159 | 71 |
| Frames from the followers while the leader's packets to a client take 700 ms | 2,011 | 1 |

On six real processes at 1,800 requests/s, two replicas were paused for 4 s, three times per run. Runs alternated, on three cores of a busy machine.

| Failed requests, three runs | Before | After (`0124600`) |
|---|---|---|
| In all | 19,049, 18,807, 17,279 | 17,155, 17,113, 18,726 |
| Due in the 6 s after a pause's planned end | 1,776, 1,495, 1,469 | 322, 396, 199 |

## Mistakes

- The probe was first an ordinary read. That registered the link (R10), so a successor's writes waited for a client that had only written. It also
  exposed an older gap: a client without a lease never closed its link to a partitioned leader. It now does when the successor answers.
- The race is fair only if the leader runs. On 45 machines, nearly every client closed its direct link when a paused leader woke in the same term.
  The running follower had kept naming it, so relayed probes had probably queued beside the direct ones. A follower now names no leader that is late
  for itself.
- The first test of a slow leader delayed all replicas, and the old code passed it: the follower's redirect came after the leader's answer.
