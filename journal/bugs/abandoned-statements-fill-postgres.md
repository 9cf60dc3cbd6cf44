# The tracker's abandoned statements used up the server's connections

- **Found by:** a model developer, in a test run that hung.
- **Symptom:** While DDL stayed open and no table was tracked, one more session waited every 2 s, until the server refused connections.
- **Cause:** Such DDL locks the row of `pulse.installation`, so that the first `track` waits for it. The poll binds an unbound database by
  updating that row. At its network timeout the driver closes the socket, which a backend that waits for a lock never reads. The next
  poll opened another session. The lock was new, but the fault was not: any background statement behind any lock did the same, such as a
  poll behind an open `DROP SCHEMA pulse`.
- **Fix:** `Connections.useAndClose`, through which every background borrower passes, sends a cancel request once the driver has closed
  the connection. The binding also has a `lock_timeout`, as the advance of the generation had, because a pooler drops the cancel request
  of a client that has gone.
- **Rejected:** `statement_timeout` or `client_connection_check_interval` needs two more round trips per poll, and a pooler would leave
  the setting in another client's session. `Statement.setQueryTimeout` makes the statement wait for its cancel request, for 10 s if the
  server is unreachable, and occupies the timer that the driver shares with the application.
- **Second fix:** A model tester showed that behind PgBouncer the polls still left 28 sessions in 30 s, while `VACUUM FULL pulse.installation` was queued. The poll now
  sets a `lock_timeout` of 1.5 s in the round trip of its query, and `pulse.has_ended` has one. With `preferQueryMode=simple` the poll's setting ends before its query.
- **Test:** `BackgroundStatementTest`; its cases fail without the fix.
- **Cost:** One connection for the cancel request after each timeout.
