# Reads waited twice for a store without a majority

The promise check showed it: reads took 2.2 s, although the documents say that they go uncached after 1 s.

**Cause.** A leader without a majority answers the probe until its lease ends, while reads of keys with a pending write wait. So the breaker
closed again 100 ms after each timeout, and a request that had already waited for a connection or another request's run waited once more.

**Fix.** After a timeout has opened the breaker, reads skip the store for 3 s, whatever the probe says.

**Result.** In `run_postgres.py java` on 4 shared cores, the slowest read without a majority took 2.15 s before and 1.68 s after, in one run
each. The rest is the wait for a pool that stalled commits hold, and for cores that uncached reads saturate.

On 8 shared cores, one run of `java --frequent-commits` passed every fault, and that read took 1.33 s. In one run of `spring`, it took 1.43 s,
and 2.41 s while all replicas restarted.

**Test.** `AttachmentTest.readsSkipTheStoreAfterTimeoutAlthoughProbeSucceeds`.

**Cost.** After an election that takes over 1 s, misses are not saved for up to 3 s more.
