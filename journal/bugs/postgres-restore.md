# Data-only restores, and attaching through a pooler

A model tester found it. A restore weakened the commit check, or made every commit fail. `detach` hung behind PgBouncer.

**Cause.** `--disable-triggers` removes `ALWAYS`. Nothing limited two tables to one row. `attach` kept a session's advisory lock.

**Fix.** Nothing is cached while the check is weakened, and `install` repairs it. Unique indexes refuse a second row, and the upgrade
removes existing ones. `pulse.generation` was at first a table too, on which a data-only restore failed; it is now a sequence.
Attaching and detaching are conditional transactions without a session lock.

**Tests.** `InstallationTest`, `AttachmentTest.leavesNoLockInTheSession`.

**Cost.** Schema version 4. Speed was not measured.
