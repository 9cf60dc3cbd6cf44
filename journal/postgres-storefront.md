# The storefront on PostgreSQL

## The problem

Every figure of the storefront used the built-in store, and the PostgreSQL benchmarks had at most three services and no checker. `pulse bench --store postgres` runs any workload on a real
server. The target was five times the rate of the same services without the cache and its triggers.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| The baseline | Plain JDBC on a database without the schema `pulse` | With `caching: false` alone, each commit would still ask the database for its changed keys. |
| A row | Key columns, a version, and the bytes of the built-in store | Both stores then have the same cost of encoding, and the checker is unchanged. |
| A put | `SELECT FOR UPDATE`, then `UPDATE` or `INSERT` | The new value is an expression of the old one, which the handler evaluates. |
| Unwritten rows | `pullwick-stored.yaml` loads them | Otherwise most queries of the baseline would search an empty table. |
| A failover | A URL with both hosts and `targetServerType=primary` | It needs no proxy. The former primary returns through `pg_basebackup`, and a further fault is refused until it is synchronous. |
| The server's CPU time | The postmaster's, its children's, and that of its exited children | A backend that ends between two samples would otherwise be lost. |

The first run cached nothing, and passed the check. The class that held the `PostgresTracker` was a record behind an interface, and the determinism check refuses that, because a record's text
shows its fields. The log named the cause. The end-to-end test therefore also requires dependency edges.

## Faults

One run of `postgres-faults.yaml`, at 405 requests/s on a busy machine, had two crashes and two failovers, one of them beside a paused writer. All 45,748 replies and the final rows were valid.
The crashes cost 4.0 and 3.1 checkout-seconds, and the failovers 0 and 0.65.

One run of the merged storefront below, with composite keys and 665 requests/s on shared cores, had a failover after 150 s. All 87,132 replies were valid. A failover drops every result, so the
cluster was overloaded while its caches filled: requests failed for 14 s, 2,447 in all, which cost 5.4 checkout-seconds.

## Measurements

The storefront was merged by depth into seven services, at `--scale 0.004` with one instance each and PostgreSQL 15. The servers had five cores of a virtual machine whose other cores were busy. The rate
rose for only 30 s, so every run began overloaded. The strict runs had a profiler attached. **Each row is one run, and none is a goodput.**

| Run | Period | Offered/s | Served/s | Handler runs per request | CPU per request | Of that, PostgreSQL | Read p50 / p99 |
|---|---|--:|--:|--:|--:|--:|--:|
| `off` | 75 s to 105 s | 986 | 524 | 59 | 7,100 µs | 27% | 58 / 120 ms |
| `strict`, first run | 75 s to 105 s | 1,919 | 759 | 21.5 | 5,760 µs | 32% | 52 / 182 ms |
| `strict` with [composite keys](postgres-composite-keys.md); stopped before its check | 95 s to 100 s | 1,915 | All | 3.3 | About 1,360 µs | Not read | 2.2 / 30 ms |

The CPU time of the first two rows includes that of refusing requests. The largest cost was that a query by a composite key depended on one column. After that fix, the data service was the busiest process.
31% of its samples were in the integration or beneath it: 15 points in the driver, and 4.5 in obtaining grants.

The last row has about a fifth of the baseline's CPU time per request, and 3.7 times its rate on about half of the cores. That does not establish the target, because the baseline was overloaded and
no run was repeated. Three alternating searches with all 45 services, on a quiet machine, remain to be done; [benchmarking.md](../docs/reference/benchmarking.md#postgresql) has the commands.
