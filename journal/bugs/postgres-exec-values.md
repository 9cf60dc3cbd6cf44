# `exec` stored other values than psql

A model tester found both. Without a UTF-8 locale, as under cron, `pulse postgres exec` committed U+FFFD for each non-ASCII byte of its argument.
And it ignored the database's time zone and date order, so `'01/02/2030'` became 2 January.

**Cause.** The JVM decodes arguments by the locale. The JDBC driver sends its own `TimeZone` and `DateStyle`, which override every default.

**Fix.** An argument with U+FFFD is refused. The command applies the date order of the role or else the database, unless the URL names `datestyle`.
For the time zone it sends what psql sends, `PGTZ` or nothing. The driver has no such option, so its `socketFactory` and `sslfactory` get sockets
that edit the startup message. GSS encryption hides that message, so there the command refuses to run unless `TZ` and `PGTZ` agree.

**Tried first.** The driver's parameter also replaces `reset_val`, so the session cannot learn the server's zone. Reading `pg_file_settings` was wrong for a
server that was started with `-c timezone`, and for a file that is not reloaded, as a second model tester showed. Reading only `pg_db_role_setting` missed the
server's zone and `RESET`; a third model tester showed that it never applied `PGTZ`. Refusing every run without an explicit zone would break jobs that use no time.

**Tests.** `PostgresCommandTest`. On real processes, nine configurations store the same values as psql, where three had differed. The zone is also right over
verified and direct TLS, with a client certificate, channel binding and other TLS factories, and through PgBouncer.

**Cost.** SQL that means U+FFFD needs `--file`. A job that relied on the client's time zone needs `PGTZ` or `SET TIME ZONE`.
