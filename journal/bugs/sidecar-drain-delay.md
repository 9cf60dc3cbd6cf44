# An entry sidecar drained without a delay

**Found** by a model tester. It refused connections within 0.1 s of SIGTERM, before a load balancer could notice `/readyz`.

**Cause.** Only `ServiceRole` waited.

**Fix.** `SidecarRole` shares that wait.

**Test.** `SidecarRoleTest`

**Cost.** An entry sidecar stops 1 s later.
