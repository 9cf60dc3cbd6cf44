# Old output outlasted two kinds of reload

**Found** by a model tester. A Node.js worker that was disconnected but stayed alive left its output cached. After an upgrade of
the `node` file, reloads went unnoticed.

**Cause.** The cache was cleared when the new worker started, and the old one refilled it; the handover itself changes no process
or socket. Workers were recognized by their executable's link, to which the kernel appends ` (deleted)`.

**Fix.** Nothing is cached while there are more processes than before, until the number falls or 30 s pass without a change. The
suffix is ignored. Behind another proxy, a restart changed no watched socket or process. `ClientProcesses` now finds the owner of one outbound connection per second,
and its exit drops the results. Looking up every connection was rejected, since a client without keep-alive would scan `/proc` for each request.
A second tester found that a curl child which was reaped after the response counted as a restart (99 hits of 600), that a server which calls only through curl
was never watched, and that a lookup among 15,000 descriptors delayed a response by 120 ms. The watched process is now the nearest ancestor that is
older than the request, and only the first lookup may delay a response by more than 10 ms. A third tester found that a server can be younger than a request that waited in the proxy, so a skipped process or ancestor
that outlives its request by 0.5 s is watched too.

**Still open.** A change within a process cannot be seen from outside. Nor can the poll's delay (4 to 110 ms on processes) be removed: an application
takes over without asking the sidecar, so no barrier precedes it, and callers' hits do not reach the sidecar at all.

**Test.** `ApplicationReloadTest.dropsResultsOfAnOldWorkerThatStaysAlive`, `dropsResultsAfterAnUpgradeOfTheExecutable` and `dropsResultsWhenTheServerBehindAProxyRestarts`

**Cost.** No hits for 30 s after a worker is added for good. One outbound request per second waits for the lookup.
