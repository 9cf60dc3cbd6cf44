# `pulse compare-faults` exhausts 32 GiB (partly open)

- **Found by:** a [benchmark run](../leader-takeover.md).
- **Symptom:** The documented command ran out of memory in its goodput search. On a machine with 125 GiB, whose processes get larger initial heaps, a rerun was stopped at 33 GiB while it was still starting. With small initial heaps and 8 cores, it took 23 GiB at the start and 31 GiB at the end of the first search, where it was stopped.
- **Cause:** It starts about 100 JVMs, and the workload gives each instance 384 MiB of cache budgets. Those alone exceed 32 GiB.
- **Fix:** A run now stops its processes and fails with a message when less than 2% of the memory is available (`MemoryGuard`). It does not see the limit of a container, or the check of the history.
- **Open:** The command still does not complete on 32 GiB. Smaller budgets would change the workload. Refusing a cluster whose budgets exceed the memory would also refuse shorter runs, which never fill them.
- **A second look:** Heaps already grow only with their data, and the initial ones take a quarter of the machine. At the default scale nearly every service has the minimum of two instances, so a lower scale leaves the 93 instances, and one instance per service would make both modes fail every crash. The manual now also names `leader-failover.yaml`. With given capacities, its comparison ended after using at most 5.1 GiB. Its goodput searches were not run, and on the one busy server core both modes failed half of their reads or more.
- **Test:** `MemoryGuardTest`. `BenchKnownIssuesTest` checks the budgets; it starts no process.
- **Cost:** The command needs a larger machine or a smaller scale.
