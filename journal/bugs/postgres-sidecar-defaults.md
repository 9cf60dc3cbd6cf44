# A sidecar never saw a new default setting

A model tester found it. After `ALTER DATABASE ... SET timezone` in psql, a sidecar kept results that no session of its application would
give any more.

**Cause.** The sidecar looked for new defaults only in its own sessions, where the JDBC driver overrides the time zone.

**Fix.** The poll hashes the defaults of the database and of all roles. The application's session query also reports a session that began
before such a change, since its results would be cached again and outlast it.

**Tests.** `CatalogChangeTest.pollDropsResultsAfterChangeOfDefaultThatTheDriverOverrides` and `sessionQueryReportsSessionWithEarlierDefaults`.

**Cost.** Any change of a default invalidates every result. The session query reads `pg_settings`; not measured.
