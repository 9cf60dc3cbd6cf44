# Spring: a shared executor attributed queries to another request

Found by a model tester. With Guava's sequential executor, or Reactor's `boundedElastic` on virtual threads, results survived an
acknowledged write.

**Cause.** A thread belonged to the request that started it, even when it went on to run the queued tasks of others.

**Fix.** Each future and latch belongs to the run that created it, and no other may complete or read it. That cannot see other
hand-offs, so a run that uses threads is also not saved if it overlapped another request that submitted a task through an unknown
executor.

**Test.** `TaskTest.doesNotSaveResultWhoseTaskRanForAnotherRequest`, which failed before the fix.

**Cost.** While requests use an unknown executor all the time, methods with threads are not saved; `PulseCache.wrapExecutor`
restores that. One stack walk per submitted task: not measured.
