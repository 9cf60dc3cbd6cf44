# Making the Spin model exhaustive

## Problem

Five links with queues, leases, grant ids and crashes have too many states, even before a clock is added.

## Time without a clock

Countdown timers would check one small lease duration. The protocol applies only min, max and comparisons to deadlines, so a
violation at an instant T depends only on which deadlines are later than T. One bit per deadline covers every duration, and
each link needs at most one `LEASE` frame. This argument and those for the reductions below are reasoned, not machine-checked.

## Reductions

| Version | Chain, one fault | Diamond, no fault |
|---|--:|--:|
| Unlimited faults, every frame from a grantor delayed | unfinished at 3.4 million | not run |
| Faults limited; `SAVED` and `LEASE` received at once; release only of unused entries | 1,313,749 | unfinished at 2.3 million |
| Writers as counters; proposals, renewals and no-op frames at once | 224,019 | 1,279,773 |

These searches were stopped without a counterexample and prove nothing: the diamond with any leases and one fault (1.9 million
states); with early cutoff, the diamond with one fault (16 million), the chain with two grants per link (15 million), and the
chain with four values, any leases and one fault (14 million). The tests therefore run several smaller configurations.

## Findings

Early cutoff needs two clauses that its first description left implicit. Removing either yields a stale value.

- A probed batch is one atomic log entry. Survivors were never checked against an intermediate value.
- A write that is abandoned with a probe outstanding must not let the late `KEEP` answer the next probe.

The only counterexample in an unweakened model was a mistake in the model: the origin granted a key whose result was still
`REVOKING`. The implementation already refused that.

## A second model for migration

R16 to R18 need two links into one holder, guards at both ends, terms and positions. The first model could not finish early cutoff on
the diamond with one fault, so extending it was not tried. `migration.pml` instead assumes what the first model checks, that a write
waits for every grant derived from its key, and replaces everything below the holder with grantors that may do anything else.

A retired link returns to its initial state, and a position is one bit (unchanged since, or not). No counter remains, so faults and
changes of leader are unbounded; two failovers in a row need no configuration of their own.

| Version | Store | Early cutoff, 3 values | All guards, valid leases |
|---|--:|--:|--:|
| Separate steps for granting to the gateway and for starting, proposing and committing a write | 1,448,085 | 887,036 | not run; unfinished at 3.1 million with any leases |
| The gateway holds every result; a write is one step | 683,751 | 232,482 | unfinished at 3.5 million |
| Grants that no write reaches are not recorded, and the holder may drop any entry instead | 737,907 | 247,686 | 4,742,883 |

The last change was meant to shrink the guard searches. Its gain is unknown, because the earlier version was stopped first, and it costs
7% elsewhere. The holder's own guards are what is expensive: 34,571 states without them, 515,007 and 392,027 with one kind, and 4.7 million
with both. The build therefore checks one kind at a time. Inlining the end of a step once per process type, and not once per step, was part
of cutting `gcc -O1` from 9 s to 3 s (rough, on a shared machine), which matters with 25 weakened variants.

Early cutoff with store leaders and any leases was stopped at 31.7 million states without a counterexample, which proves nothing.

The unweakened model had no counterexample. Two weakened variants showed what their clauses are for:

- Retiring a link that is still open yields a stale value only with store leaders, where a deposed one can go on serving it. At a service the race
  is with a response in flight, which the model delivers at once.
- Reclaiming an entry that is being probed needs three values to fail. With two, every re-run has the same output.

## What the models did not find

A review of the code against the rules found two stale results, both in what the models abstract away.

- **Slices.** Ending an idle lease released the link's guards as a migration does, by detaching their live dependents. A renewal that was
  queued earlier could make the link current again before the release had reached a guard, so a new result lost its only edge that a write
  reaches. In the model a release is one step.
- **Positions.** A position beyond the end of its term, which replicas started from older copies can be shown, counted as unchanged. In the
  model the log never loses a write.
