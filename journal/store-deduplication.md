# Deduplicating store writes

**Problem.** The client must retry a write whose leader died, and a decrement must not apply twice. The record of
applied writes must be bounded. A paused client or a healed partition can deliver a duplicate at any later time, so
forgetting an id must never make that id acceptable again.

The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| The last N ids, or ids with a time to live | A duplicate after the window applies twice. A time to live also trusts clocks. |
| The same, and each request carries a log position below which it is refused | Safe, but keeps every reply for the whole window. At 20,000 writes/s and 100 bytes each, 16 MiB lasts 8 s, which is barely one failover. |
| Sessions opened by a logged registration | Safe and small, but each instance pays a commit per shard before its first write. |
| Sessions that open implicitly, guarded by a generation | Chosen. |

A session id contains a generation, and a shard opens only sessions of its current one. Evicting a session raises the
generation above that session's, so it can never reopen. A new client guesses 0, which is right until the first eviction
(about 47,000 sessions); after that it learns the generation from one refusal. A refused write takes a new id only if
none of its attempts is in doubt, and otherwise ends as "outcome unknown".

Two details were easy to get wrong.

- Failures are recorded too. Otherwise a compare-and-set could answer "no", and its delayed duplicate succeed later.
  So a write that changes nothing still costs part of a log entry, though no barrier.
- The leader evaluates a batch before its barrier, and the session may be evicted before the entry applies. Dropping
  that one write at apply time would corrupt the others, whose replies build on it. The entry therefore applies
  whole, and only the reply is not recorded; a retry is refused, which is safe.
