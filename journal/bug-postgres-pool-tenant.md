# A pool that selects the tenant

A model tester found it. After the pool began to set another `search_path`, the first tenant's results stayed hits for good.

**Cause.** A hit borrows no connection, and the poll ignored the settings of its own.

**Fix.** The poll drops the results when its settings change, or include one that is not declared. The first version compared only with
the previous poll, and so missed a change before the first; it now starts from the first accepted session.

**Open.** Hits last until that poll, and a selection that the poll's thread never gets stays unseen. A list of trusted pool classes was
not tried.

**Tests.** `CatalogChangeTest.pollDropsResultsWhenPoolSelectsAnotherTenant`; the open part in `PostgresKnownIssuesTest`.

**Cost.** A `SET` that stays on a pooled connection drops the results whenever the poll gets that connection. Speed was not measured.
