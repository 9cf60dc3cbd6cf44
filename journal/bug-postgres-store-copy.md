# A copy of the store passed for the original

A model tester found it. A copied state directory ran beside the original on one database. The copy's write was acknowledged, and the
original kept the old result for good.

**Cause.** The database knew its cluster only by an id in a store row, which a copy shares.

**Fix.** The cluster advances a generation, a number with a random token, in its store and then in the database. A store advances only
from the database's generation, and the database accepts each number once, so only one copy can follow it. An instance advances it before
it caches anything, and the cluster does every second, so a copy of a running store is outdated before it has started. Each commit
compares the generation that its transaction saw with the store. `attach` moves a store beyond all other copies.

Binding the database to the store's leader was rejected without being built: a failover looks like a copy, so each would have to wait
for the old leases. The first version queried the generation for each commit through the sidecar, which made those depend on
its pool; `pulse.get_changes` now includes it, in a form that earlier sidecars take for two more keys.

A second model tester found two gaps. A long transaction was judged by the generation of its first change; it now reads it again before the
barrier. And after a restore of the database, the original kept caching beside a copy that matched the restored generation; an instance
that sees the number go back now drops its results until it has advanced again.

**Open.** Two copies that both match the database can still both commit for a moment: a transaction whose snapshot or barrier precedes
the other copy's first advance, or a commit of a store that is ahead of a restored database before any of its instances has polled. A
snapshot shows no newer generation, and the database cannot tell which store advanced it. Blocking all keys at a cluster's first advance
until the open transactions end would close part of this, and was not built.

**Tests.** `StoreCopyTest`; the open part in `PostgresKnownIssuesTest`. The tester's script ran with a plain `HikariDataSource`.

**Cost.** One store write and one database commit a second for each database, and one store read a second in each instance. A transaction
reads one more row. A store that has lost writes needs `detach`
and `attach`. Speed was not measured.
