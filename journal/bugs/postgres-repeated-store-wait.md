# Reads waited twice for a store without a majority

The promise check showed it: reads took 2.2 s, although the documents say that they go uncached after 1 s.

**Cause.** A leader without a majority answers the probe until its lease ends, while reads of keys with a pending write wait. So the breaker
closed again 100 ms after each timeout, and a request that had already waited for a connection or another request's run waited once more.

**Fix.** After a timeout has opened the breaker, reads skip the store for 3 s, whatever the probe says.

**Result.** In `run_postgres.py java` on 4 shared cores, the slowest read without a majority took 2.15 s before and 1.68 s after, in one run
each. The rest is the wait for a pool that stalled commits hold, and for cores that uncached reads saturate.

On 8 shared cores, one run of `java --frequent-commits` passed every fault, and that read took 1.33 s. In one run of `spring`, it took 1.43 s,
and 2.41 s while all replicas restarted.

**A second cause.** Listing the slow reads by their start showed a second burst, 3.6 s into the outage. Those reads waited for a lapsed lease (R8),
missed, and waited for the store again: the pause had ended, and the probe still succeeded. Reads now also skip the store while the write of the
generation times out, which shows the lost majority earlier.

| Slowest read in seconds, on 8 shared cores | Before | After, two runs | After, with a fixed pause of 3 s, two runs |
|---|--:|--:|--:|
| That burst | 1.58 | below 1; 1.03 | 1.01; 0.99 |
| The whole outage | 1.58 | 1.01; 2.02 | 1.12; 1.29 |
| All replicas restart | 1.41 | 1.15; 1.05 | 1.05; 1.04 |

**Open.** Stalled commits hold the pool for about 1 s before they are shed. A read that has already waited, for the store or for another
request's run, can wait for that too. Shedding them at once was not built: commits would then fail in an ordinary election.

**Tests.** `AttachmentTest.readsSkipTheStoreAfterTimeoutAlthoughProbeSucceeds` and `readsSkipTheStoreWhileOnlyItsWritesTimeOut`; the open part in
`PostgresKnownIssuesTest`.

**Cost.** After an election that takes over 1 s, misses are not saved for up to 3 s more. Neither are they while store writes take over 1 s.
