# A test waited forever for nginx to exit

**Found by** the project's CI, which ran into its limit of 90 minutes. Every job but `benchmarks/harness` had ended, and a job's
output was printed only at its end, so nothing named the test.

**How it was traced.** I read every unbounded wait of that module, and repeated the cheap test classes in one JVM with a
timeout. `NginxAffinityTest` hung in its 208th repetition, in `nginx.waitFor()`, with nginx asleep in `epoll_wait` 200 s after its
SIGTERM. The other five classes passed 21 repetitions. That CI hung at this very place is likely, not proven.

**Cause.** With `master_process off`, nginx's handler sets a flag that the loop tests after each `epoll_wait`. A signal that
arrives between that test and the next wait is not seen until another event, and there is none. The test closed its connections
just before the signal, so nginx was awake at that moment.

**Fix.** The test kills nginx. So that the next hang names itself:

- Every test has a timeout of 12 minutes, with a thread dump.
- A CI job writes to a file and is abandoned after 40 minutes. The summary has the end of its output.
- A round of the benchmark's sampler that throws no longer ends the sampler, for whose last round a run waits without a limit.
  That was the other candidate; I found no input that makes it throw, so it has no test.

**Test.** `NginxAffinityTest`, repeated. A race of a microsecond in another program has no deterministic test.
