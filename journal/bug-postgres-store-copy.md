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

**Limit.** The generation is that of the transaction's first change. A transaction that is open on one copy while the other advances
first can still commit there. That needs two copies that both start from one generation within the time of that transaction.

**Tests.** `StoreCopyTest`. The tester's script ran with a plain `HikariDataSource`.

**Cost.** One store write and one database commit a second for each database, and one store read a second in each instance. A transaction
reads one more row. A store that has lost writes needs `detach`
and `attach`. Speed was not measured.
