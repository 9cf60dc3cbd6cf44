# Role changes that skipped the barrier

A model tester found it. A read after an acknowledged `REVOKE` in `runTransaction`, a script or a function was a hit with the hidden
row.

**Cause.** Only a pattern over the texts of a wrapped connection found such commands.

**Fix.** Before each commit, the session's counters show whether it wrote a catalog; `pulse.mark_catalog_changes` then checks its locks
and row versions. A script that shows such a command and commits is refused. One that hides it invalidates everything after its commit.

**Tests.** `CatalogChangeTest`.

**Cost.** Two more queries for a transaction that wrote a catalog, and four for a text that commits by itself. Speed was not measured.
