# `exec` stored other values than psql

A model tester found both. Without a UTF-8 locale, as under cron, `pulse postgres exec` committed U+FFFD for each non-ASCII byte of its argument.
And it ignored the database's time zone and date order, so `'01/02/2030'` became 2 January.

**Cause.** The JVM decodes arguments by the locale. The JDBC driver sends its own `TimeZone` and `DateStyle`, which override every default.

**Fix.** An argument with U+FFFD is refused. The command applies the default of the role or else the database, unless the URL names `datestyle` or `PGTZ` is set.

**Open.** The client's time zone still replaces that of the server's configuration, also after `RESET`. The driver cannot omit the parameter, and
it then replaces `reset_val` too. The first fix read `pg_file_settings`. A second model tester showed that this is wrong for a server that was started
with `-c timezone`, and for a file that is not reloaded, so it was undone. That fix also merged the `DateStyle` of role and database.

**Tests.** `PostgresCommandTest.execRefusesUndecodableArgument` and `execParsesTimesWithTheDefaultsOfTheDatabase`; the open part in
`PostgresExecKnownIssuesTest`.

**Cost.** SQL that means U+FFFD needs `--file`. A job that relied on the client's time zone needs `SET TIME ZONE`.
