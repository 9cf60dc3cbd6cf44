# Spring: the fallback after a timeout was cached

Found by a model tester. After a short database stall, a price without its discount stayed a hit, with `orTimeout` and with
`awaitTermination`.

**Cause.** Timeouts were recognized by a list of methods.

**Fix.** Any `parkNanos` or `Object.wait` that lasts for its timeout prevents the save, as does a future that a thread outside the
run completes. The timers of `ForkJoinPool` count like the others.

**Test.** `TaskTest.doesNotCacheFallbackAfterTimeout`, which failed before the fix.

**Cost.** A method that polls with timed waits is not cached. Time in the hooks: not measured.
