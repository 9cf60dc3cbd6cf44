# `exec` stored other values than psql

A model tester found both. Without a UTF-8 locale, as under cron, `pulse postgres exec` committed U+FFFD for each non-ASCII byte of its argument.
And it ignored the database's time zone and date order, so `'01/02/2030'` became 2 January.

**Cause.** The JVM decodes arguments by the locale. The JDBC driver sends its own `TimeZone` and `DateStyle`, which override every default.

**Fix.** An argument with U+FFFD is refused. The command applies the defaults of the configuration file, the database and the role, in that order.

**Open.** A role that is no superuser still gets the client's time zone in place of the file's. The driver cannot omit the parameter, and
it then replaces `reset_val` too, so that role cannot learn the value. `log_timezone` would be a guess.

**Tests.** `PostgresCommandTest.execRefusesUndecodableArgument` and `execParsesTimesWithTheDefaultsOfTheDatabase`; the open part in
`PostgresExecKnownIssuesTest`.

**Cost.** SQL that means U+FFFD needs `--file`. A job that relied on the client's time zone needs `SET TIME ZONE`.
