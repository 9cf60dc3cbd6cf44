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
