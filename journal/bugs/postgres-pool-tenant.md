# A pool that selects the tenant

A model tester found it. After the pool began to set another `search_path`, the first tenant's results stayed hits for good.

**Cause.** A hit borrows no connection, so it cannot see what the pool would have chosen.

**Fix.** Queries are cached only for data sources that run no code of the application when they lend a connection: HikariCP and those of
the driver. The application must declare any other with `createForTrustedPool`. Spring declares its pool, since what the pool reads from
the thread is in the key; a pool that reads a mutable field there is one of Spring's untracked inputs.

The first fix only made the poll drop the results when its own settings changed. That left hits until the poll, and missed a tenant that
the poll's thread never gets. It stays as a second check.

**Tests.** `SessionTest.readIsFreshAfterPoolSelectsAnotherTenant`, `CatalogChangeTest.pollDropsResultsWhenPoolSelectsAnotherTenant`. The
tester's script ran unchanged. Its other scripts share that pool class and need hits, so they ran with a plain `HikariDataSource`.

**Cost.** Other pools and wrappers run uncached until they are declared. A `SET` that stays on a pooled connection drops the results
whenever the poll gets that connection. Speed was not measured.
