# Checker design

## Problem

Every reply of any workload must be judged on values, with no false alarm, for tens of millions of replies. A reply is often
a hash of dozens of rows. Puts depend on `old`, clients do not see their order, and failed writes may apply late. Read
replies cannot carry versions, because the cache compares their bytes.

## Options

| Option | Outcome |
|---|---|
| Pure search over the order of puts | Not built. k concurrent `hash(old, x)` puts have k! orders, and 5,000 writes/s on one key keep dozens concurrent. |
| Witnesses with old and new values only | Not built. Stock counts and carts repeat values, so the order is again a search, and one wrong choice is a false alarm. |
| A put log written by the store | Not built. A crash loses its tail, and making it durable changes the cost of a write. |
| The store's log index as the version | Not built. It has gaps, so every pair of acknowledged puts could hide in-doubt ones. |
| A count of value changes in the row's padding, returned by puts | Chosen. It needs nothing from the store, a put that changes nothing leaves the bytes alone, and a gap shows exactly how many in-doubt puts applied. |

Reads still need a search. Four things keep it small: a memo with validity intervals, merging equal results at each call
(57 and 56 units are one stock status), deriving patterns backwards from the reply, and guessing snapshots first. Without
patterns, eight ordered reads of a counter with 5,000 candidate values have about 10^25 outcomes.

The check runs after the load and not beside it. A late put can explain a reply of any age, and the checker would compete
with the generator for cores.

## Measurements

Histories from the tests' reference executor, four threads on a shared 32-core machine, one run each, JIT warm-up included.

| History | Replies | With a choice of versions | Undecided | First memo | Encoded memo |
|---|--:|--:|--:|--:|--:|
| `pullwick-peak`, scale 0.01, 100,000 requests/s | 1,000,051 | 95,775 | 0 | 8.4 s | 8.4 s |
| `pullwick-peak`, scale 0.25, 100,000 requests/s | 999,063 | 5,441 | 0 | 16.7 s | 12.9 s |
| `pullwick-peak`, 200 ms per row access, 5% of writes in doubt | 60,020 | 33,089 | 0 | 2.2 s | |
| `diamond-race` on one counter, 5,000 writes/s, reads of 1 s | 358,407 | 358,407 | 0 | 9.6 s | 11.2 s |

The expectation was that the set-valued interpreter would dominate. At scale 0.25 the profile instead had its three hottest
lines in the memo lookup, which followed about seven pointers per entry, and collector pauses took 5.6 s. One byte array per
entry helped only there.

1,000 random workloads on the correct executor, half of them with late, partial and lost writes, gave no violation in 993,318
replies; 283 were undecided. With a 2 ms TTL, 130 of 200 such runs had a violation. A first test expected a 20 ms TTL to be
caught within 2 s of `pullwick-peak` at 4,000 requests/s, and the checker reported nothing; the test now uses the `ttl`
mode's 1 s, which at 40,000 requests/s made 14% of replies stale.

On real processes, 25 s of `diamond-race` in mode `async` gave 643 freshness and 3,762 step-order violations in 120,104 replies, and
`strict` gave none. 60 s of `pullwick-peak` gave 60 stale replies in `async` and 381 in `ttl`. The only undecided replies came from
overloaded clusters with 5 s requests: 22 of 10 million and 36 of 33 million. There, most of the second pass's time goes to snapshots.

## Undecided replies

An overloaded run left 3,661 replies undecided and still printed `PASSED`. Such a run is now inconclusive, which makes every
undecided reply a failed run, so the cause had to go too. That history was not kept; the figures below are from the reference
executor on `pullwick-peak`, three shared cores, one run each.

The first guess was the search budget: slow reads of a hash of 16 rows that all race with writes. It was wrong. With 300 to 500 ms per
row access and 50 to 80% of the writes in doubt, 122,000 replies were all decided, so inverting `hash` was not built. What
reproduced it was a *long* overload: 120 s with half of the writes in doubt. A popular user's cart then has many consecutive versions
that no witness shows, k of them have m^k candidate values for m in-doubt puts, and above 50,000 the value was unknown.

| 54,691 replies | Undecided | Time |
|---|--:|--:|
| Before | 145, all reads of such rows | 103 s |
| Candidates must lead to the next known version; a beam search in send order where they are too many | 0 | 31 s |

The two changes were not measured separately. The first only removes candidates, so it also finds violations that were missed. The second
runs last and tries a subset of the values that the exhaustive search would, so it accepts nothing that a larger budget would reject.

## The services' put logs

Collapsed clusters still left 30 to 1,300 replies undecided per run. Those histories were not kept, and a collapse of 85 s on three cores left none, so
the figures are from the reference executor: `pullwick-peak` at scale 0.002, 6,400 requests/s, 100 ms per row access, 97% of the writes in doubt, three shared cores.
A cart then has dozens of consecutive versions that no witness shows. Stack samples of a 40 s history showed the beam search for the first 12 s, and then the large searches;
the check was stopped after 100 s. Neither the values nor the commit times of those versions are known, and no better guess removes that.

| Option | Outcome |
|---|---|
| A wider beam, or larger budgets | Not built. The candidates grow as m^k. |
| Keep a timed-out connection open for its late reply | Not built. A 504 has no witness. |
| The last values of a row in the row itself | Not built. It changes the bytes that the benchmark moves. |
| **The service that sent a put logs what the store answered** | Chosen. The put usually succeeds although its request is late. |

| 15 s, 82,354 replies | Undecided | Time |
|---|--:|--:|
| No log | Not finished | Stopped after 60 s |
| 90% of the puts logged | 0 | 3.8 s |
| All logged | 0 | 3.5 s |

On real processes, an overloaded run with a paused instance had 4,228 writes in doubt and 8,074 logged puts, and all its 9,170 replies were decided.

The log only removes candidates and narrows intervals, so it accepts no reply that a complete search would have rejected. It finds more: a stale read of
an in-doubt write that only a service saw complete, and the loss of such a write. A logged version must still be explained by a client's write. The first design
rejected a log at the store because a crash loses its tail; here a lost log only returns the checker to guessing. Times are converted with the round trip of each fetch
and 0.1% of drift, so it also works across hosts.

## 100 million replies

A check of 47 million replies had exhausted a 32 GiB machine, so packing the row timelines into arrays looked necessary. It was not. That check ran
under ZGC, which the load generator needs and which has no compressed references. Under G1, with no change to the data structures, 100,084,966
generated replies (5.9 million with a choice of versions) kept about 8.5 GiB live and took 5,893 CPU-seconds on three shared cores, with no full collection.
`bin/pulse` now chooses the collector by command. The generated history has no outage, so a real one with faults has more choices and takes longer.

## Several generators

Widening every request by the clock uncertainty is sound, but on a 2 ms network it would hide the sharpest probe, a follow-up
sent right after an acknowledgement. So each version keeps its writer's generator, and requests of one generator are compared
on that generator's own clock. Generators upload to the coordinator through the admin server, which brings the cluster's TLS
settings with it.
