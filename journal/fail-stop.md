# A manager that has thrown

An `OutOfMemoryError` between detaching an edge and revoking its result left the result valid with no edge. The event loop logged the error
and went on, the entry was acknowledged, and the result was stale for good.

| Option | Verdict |
|---|---|
| Order each step so that an exception is harmless | Every allocation is a possible failure point, and no test could show completeness. |
| Stop the process on any exception of the loop | One client's request that hits a bug in HTTP would stop every instance in turn. Netty also catches exceptions before the loop sees them. |
| Replace the manager by an empty one | Every link and running handler refers to the old one. A restart does the same with no code. |
| Wrap each entry point of the manager | Chosen. |

A failed manager is exactly a paused process, which the protocol already tolerates at any instruction, because hits are lock-free. Sends are
gated as well as entry points: a callback can swallow the exception of a nested step, and the outer step then continues.

The simulator throws at a random state transition and keeps calling the manager. The checked transitions found no fault in the existing
code; two mutants are now stopped by them before they serve anything stale.

## The lease clock

chrony slews `CLOCK_BOOTTIME` by up to 8.3%, and leases assume 1%. `CLOCK_MONOTONIC_RAW` is not slewed but stops in a suspension. Adding
`CLOCK_BOOTTIME - CLOCK_MONOTONIC` on every hit would be three clock reads. That difference changes only on a resume, and a resume always
changes `CLOCK_REALTIME_COARSE`, which needs no hardware counter. So a hit reads the raw and the coarse clock, and the difference is measured once per kernel tick.
