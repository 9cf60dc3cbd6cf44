# A permitted clock drift above 1% made every write fail

- **Found by:** a model tester.
- **Symptom:** With `lease.max_clock_drift: 0.035` and clocks 3.46% apart, every write got 503 from second 215.
- **Cause:** A link's [timestamps](delayed-write-applies.md) allowed for a fixed drift of 1%. The excess accumulated as network delay, until it exceeded the timeout.
- **Fix:** They allow for `lease.max_clock_drift`, and at least 1%.
- **Test:** `LinkTimestampsTest.driftWithinTheConfiguredBoundIsNoDelay`
- **Cost:** None by default. With a greater drift, a write that a partition delays can start later by that share of the link's silence.
