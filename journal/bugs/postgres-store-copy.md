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

Three gaps remained after that.

| Gap | Fix |
|---|---|
| A `REPEATABLE READ` transaction saw the generation of its snapshot, and committed through an outdated copy. | The generation is a sequence, which every snapshot sees. The query that fetches the changed keys reads it. |
| A transaction passed one copy's barrier before the other's first advance, and committed afterwards. | That read keeps a lock on the sequence. After its first advance, an instance caches nothing until the lock's holders have ended or have a block in its own store. |
| A third model tester ran a copy on a copy of the database until its number was higher. It then took over the original database, because any higher number passed for a database that had lost commits. | An instance replaces the token only at its first advance, and the store keeps the last number of each earlier token. A store covers only generations that it has had, and advances the database by compare-and-set. |

The first compare-and-set trusted an earlier check of the store, so an instance whose file now named an empty store reset the generation. A
tester's script showed that. The check is now repeated whenever the store and the database differ.

A fourth model tester found two regressions of availability: [a paused writer](postgres-paused-writer.md) and
[a changed sequence](postgres-changed-sequence.md).

**Left open at first,** and since closed by [a lease](../postgres-closed-set.md#copies-of-the-store). If a copy of a running store advances before the original's next advance, the original has hits until its next poll, and the copy
can commit meanwhile. A copy serves only one lease after its start, so this takes an original that cannot advance for that long.

The copy has no link to the original's caches, so it can only wait until their hits have ended: 2 s plus a lease after its advance. That was
built, for stores that have started from disk. But an ordinary restart looks the same. After `pulse down` and `up`, commits were refused for 6.6 s
from their first attempt, and `exec` failed three times out of three; without the wait, none failed. `exec` could wait instead, but a request cannot,
since its timeout is 5 s. The change was discarded, because it fails writes in plain use to close a window of 250 ms that needs two faults.

Ending the original's hits whenever it cannot advance was not built. They would have to end at once to be exact, and so in every election.

**Tests.** `StoreCopyTest` and `StoreLeaseTest`. The tester's script ran with a plain `HikariDataSource`.

**Cost.** One store write and one database commit a second for each database, and one store read a second in each instance. A transaction
reads a sequence. Each start of an instance adds a small store row, up to 65,536 for a database. A later start overwrites a given row with a
chance of 1 in 65,536; a database that is restored to that token then needs `detach` and `attach`. A store that has lost writes needs `detach`
and `attach`. Speed was not measured.
