# Replacing a store leader sooner

## Problem

Cached results can survive a leader only if clients find its successor while their leases last, which leaves about 1.3 s. A paused
leader took that long to be replaced. A crash took 0.2 to 0.5 s, and a reset of a healthy leader's connections could depose it.
The election timeout protects no lease: the successor's write wait does (R10).

## Measurements

Milliseconds from the signal to the first uncached read, on real processes. The JVMs were cold and shared 3 cores of a busy machine,
so these are rough. About 45 ms of a crash pass before the kernel closes the sockets.

| | SIGKILL | SIGSTOP |
|---|---|---|
| 0.1.0 | 216, 296, 370, 403, 405, 504 | 1,138, 1,204, 1,210, 1,288, 1,327, 1,439 |
| Probe, immediate pre-vote, 0.6 s timeout | 264, 354, 354, 398, 415, 465 | 504, 570, 611, 669, 673, 704 |
| Also holding requests during the election | 208, 212, 217, 221, 227, 238, 279, 312 | 465, 490, 502, 554, 671 |

With results that survive and the early end of the successor's wait, the first write succeeded 232 to 395 ms after SIGKILL (6 runs, about 2,200
before) and 541 to 766 ms after SIGSTOP (4 runs, about 3,200 before).

I expected the first change to settle the crash, and it gained nothing that a client could see. The logs showed a leader after 120
to 200 ms; the rest was the client's doubling backoff across three replicas.

The shorter timeout deposed no leader in 60 s with 64 clients and 24 busy loops on the cluster's 3 cores (102,799 requests, no error), nor
while 10 million rows were loaded. `RandomFaultTest` passed 120 rounds of seed 2 and 200 of seed 5.

## Decisions

- **A closed connection starts a probe, not an election.** The kernel accepts a connection for a live process however busy it is,
  and refuses it for a dead one. A fixed grace period would have had to be both short and longer than a loaded leader's reconnect.
- **Both followers notice a crash together,** and would split the vote. The one with the later log or the lower id answers its
  rival's first pre-vote with its own. A stagger by id would be slow whenever the first has the shorter log.
- **Followers time out after 0.6 s, but a leader steps down only after 1.2 s,** because followers block on their disks. The
  heartbeat interval is unchanged, so an idle shard costs the same. Part of a large message counts as a heartbeat.
- **Replicas hold requests during an election.** A shorter backoff (not built) would send about 20 retries per waiting call to the
  two processes that are electing.

## Partial partitions

| Option for a client that cannot reach the leader | Outcome |
|---|---|
| Move the leadership | Not built. Two clients with different partitions move it forever, and each move affects all clients |
| A follower makes uncached calls for it | Not built. Everything above that client would be uncached for the partition's duration |
| A follower relays the link frame by frame | Chosen. To the protocol it is one slower link, so caching continues and no rule changes |

A client relays only after a stall or a refused connection, not after a reset. A relayed link never attaches to the follower's own
later term, because grant ids of two grantors would collide.

[Leader search](leader-search.md) and [elections under congestion](elections-under-congestion.md) later replaced the held requests, the rule for relays and
the step-down after 1.2 s.
