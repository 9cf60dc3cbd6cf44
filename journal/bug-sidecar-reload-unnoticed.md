# Old output outlasted two kinds of reload

**Found** by a model tester. A Node.js worker that was disconnected but stayed alive left its output cached. After an upgrade of
the `node` file, reloads went unnoticed.

**Cause.** The cache was cleared when the new worker started, and the old one refilled it; the handover itself changes no process
or socket. Workers were recognized by their executable's link, to which the kernel appends ` (deleted)`.

**Fix.** Nothing is cached while there are more processes than before, until the number falls or 30 s pass without a change. The
suffix is ignored. A change within a process, or behind another proxy, cannot be seen from outside and stays a known issue, as
does the poll's delay.

**Test.** `ApplicationReloadTest.dropsResultsOfAnOldWorkerThatStaysAlive` and `dropsResultsAfterAnUpgradeOfTheExecutable`

**Cost.** No hits for 30 s after a worker is added for good.
