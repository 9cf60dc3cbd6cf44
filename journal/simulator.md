# Finding protocol bugs by simulation

## Problem

A client history shows a stale read only if a read happens to fall into the window, and a drift bug opens one for 20 ms. The
simulator was written separately from the protocol and uses only its public API.

## Choices

- **Check what could be served, not what was.** Each commit recomputes every call and lists the handles that are stale but
  still valid. That list is nearly always empty, so it is tested after every event. Asking `findEntry` instead would count as
  a hit and change eviction.
- **Model Raft by its guarantees.** Its messages would multiply the cost of a seed. The price is that the store node's use of
  the library is not simulated.
- **Mutate source text.** A line names a clause that a reader can compare with the rule, and compiling one class takes about
  0.1 s. Rewording a line breaks its mutant, with a message that says so.

## Bugs found

No stale read. Two liveness bugs, both with different lease settings in one cluster:

1. A holder measured silence with its own settings, and kept closing healthy links to a grantor with a lease four times as
   long. It showed as grants without entries. Fixed in `6bad885`.
2. Wave numbers of different intervals are not comparable, and the minimum always picks the longer interval. A service with a
   2 s lease above a store with a 0.5 s lease renewed its callers every 0.5 s, so their leases lapsed in every interval. In 4
   of 60,000 seeds a call missed on ten consecutive tries. A link now also renews when that doubles the holder's remaining
   lease (`eab3396`).

Three harmless behaviors first failed the recovery check, which was wrong about them:

- R6 refuses saves over a new link until the next wave, so the first read after healing need not hit (835 of 4,000 seeds
  failed, most for this reason). The check retries for 2 s.
- A release waits for the next clock sample, so a cascade of releases takes up to a second per level (5 of 40,000).
- The origin keeps a result whose grant did not fit the budget. It is evictable.

Two combinations of parameters were outside the protocol's timing conditions and are no longer generated: 80 ms between
ticks with a 0.5 s lease, and 5% drift with that lease, which leaves nothing of it above height 12 (2 of 60,000).

## What random schedules miss

Seeds per detection, measured on up to 3,000 seeds per mutant:

| Clause removed | Seeds |
|---|--:|
| A barrier blocks saves | 1.4 |
| An acknowledgement waits for earlier revocations | 4 |
| The conversion allows for drift | 17 |
| Leases are nested | 150 |
| A consumed link is not behind the horizon | 600 |
| The origin's horizon counts from the start of its check | not found |
| The successor's wait allows for drift | not found |

The wrong guess was that nesting would be easy to expose. R9 revokes the dependents of a late link first, so a second fault
must also lose that revocation. Faults are now often followed by a partition, and a partition can cover most of the
cluster; the rates were not measured again. Ten mutants were not found at all, so a clean random run says little about those
clauses. The 30 rarest have scripted tests. Pinning their seeds was rejected: any new frame shifts the random sequence.

## Guards

R15 came later. Simulated graphs never reach its default of 512 dependents, so half of the seeds lower the threshold to between
0 and 3. That found no bug. The separate threshold for nested guards is not reached, and the Spin model has no guards.

## Lincheck

The first version used `Lincheck.runConcurrentTest` and passed. It also passed with R8's read order reversed, even with a limit
of 20,000 interleavings; the cause was not found. `ModelCheckingOptions` with custom scenarios detects that mutant within
150, and the mutant is now a test.
