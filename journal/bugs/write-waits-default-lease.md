# A write's lease wait exceeds the storefront's objective

**Found by** one run of `pullwick-faults.yaml`: the slowest write took 4,850 ms, against a limit of 3,500.

**Cause.** The default lease is 4 s. A holder that is cut off looks like one that has crashed, and may serve until its lease ends, so any
shorter wait could serve a stale result.

**Still open.** Only a shorter lease shortens the wait. An earlier run with `lease.duration: 2s` met the objective, but the default was
raised so that results outlast a stall. The workload was not run again.

**Test.** `StoreKnownIssuesTest.writeMeetsTheStorefrontObjectiveWhenAHolderAndTheLeaderFail`.
