# Faults whose cost does not grow with the edges

## Problem

A gateway had 18,000 results with 1,000 inputs each, out of 20,000 entries. Any change of half the entries visited 9 million edges to change 18,000 results, [and leases waited for it](bugs/short-pause-stops-all-hits.md).
An entry's edges are a linked list across the whole table, so each visit is a cache miss. A result's edges are adjacent.

## Options

| Option | Verdict |
|---|---|
| Only more steps per iteration | Kept, but not enough: 25 million misses take seconds, and a suspension has 260 ms. |
| An edge, or a guard, per result and link | It helps a late link, but not a `SUSPEND` or `INVALIDATE` of many entries, which is what a late leader or a batch causes one level up. Not built. |
| An array of dependents per entry | Walks at memory bandwidth, but still per edge. Typical results have a few edges, and two arrays would enlarge them. Not built. |
| A sweep of the edge table, with a bit per counted edge | Simple, but 50 million edges are 1 GB. Not built. |
| **Scan the results, and leave each at its first marked input** | Chosen. It is the bottom-up step of a direction-optimizing breadth-first search. |

Leaving early makes a count of suspended edges impossible, so a suspended result **watches one entry**, like a clause in a SAT solver. The watched edges are kept at the front of the entry's list, which needs no field.
Proving that a result may resume still reads all its edges, but sequentially, and no lease waits for it.

A replacement moved each edge, which made the misses after a pause as costly as the suspension. An edge now names a **list** instead of an entry, and two entries exchange their lists.
The list ids are a permutation of the entry slots, stored as an exclusive or, so an entry that was never replaced costs no further cache miss.

## Why it is safe

No frame and no order between frames changed.

- A lease still follows the suspension or revocation of every dependent. The scan covers every slot that existed when the last entry was marked, and a later result cannot depend on a marked entry without being marked itself.
- The endpoint mask only skips results. An edge never moves to another endpoint.
- A result resumes no earlier than before: only in a step in which none of its edges leads to a suspended entry.
- An entry is still acknowledged only when its edges are gone. A background task detaches them after a scan.
- Revoked dependents now move with the live ones. The new grant waits for them as the old one did (R3), and it passes R6. `migration.pml` was changed to match.

## Measurements

One gateway at 3,000 reads/s, with all processes and the client on five cores of a loaded machine. One run per cell. "Until" is the last second in which a read failed or fewer than half hit.

| Edges | Fault | Until, before | After | Failed reads, before | After | Unrelated reads that did not hit, before | After |
|--:|---|--:|--:|--:|--:|--:|--:|
| 18 million | Pause of 2 s | 16 s | 0 | 14,487 | 0 | 326 | 0 |
| | Crash | 21 s* | 1 s | 13,613 and more* | 0 | | 0 |
| | Batch of 10,000 rows | Over 40 s | 2 s | 100,491 | 0 | 885 | 0 |
| 50 million | Pause of 2 s | | 0 | | 0 | | 0 |
| | Crash | | 2 s | | 0 | | 0 |
| | Batch of 10,000 rows | | 1 s | | 0 | | 1 |

\* The tester's runs. The four changes were not measured separately. In `ManyEdgesTest`, a lease waits fewer than 10,000 steps for 160,000 edges.

With [secondary leases](secondary-leases.md) and that day's admission control, on a busier machine, one more run each at 18 million edges failed 476, 0 and 5,092 reads, all within 2 s of the fault. Every unrelated read hit.
No run separates those two changes from the machine's load.

## What remains

- After the crash and the batch, the slowest unrelated read took 1.1 and 1.2 s at 50 million edges. Thousands of handlers with 1,000 calls each were running then, and the client shared their cores. The cause was not isolated.
- The batch itself takes 1.4 to 1.5 s, because the acknowledgements need the edges detached, and the leases end first.
- A replacement whose new response has guards still visits each edge.
- The scan for timed-out grants and a drop of the cache still visit every record, though now with half of the loop's time.
