# The tracker's abandoned statements used up the server's connections

- **Found by:** a model developer, in a test run that hung.
- **Symptom:** While DDL stayed open and no table was tracked, one more session waited every 2 s, until the server refused connections.
- **Cause:** Such DDL locks the row of `pulse.installation`, so that the first `track` waits for it. The poll binds an unbound database by
  updating that row. At its network timeout the driver closes the socket, which a backend that waits for a lock never reads. The next
  poll opened another session. The lock was new, but the fault was not: any background statement behind any lock did the same, such as a
  poll behind an open `DROP SCHEMA pulse`.
- **Fix:** The server ends the wait before the client gives up. The poll, the binding and `pulse.has_ended` set a local `lock_timeout` of 1 to 1.5 s, as the advance of the generation
  did, without a further round trip. The other background statements lock none of the schema's tables, or run only after a poll has succeeded.
- **The first fix, undone:** One rule at one place: `Connections.useAndClose` sent a cancel request after every timeout. A model tester broke it twice behind PgBouncer 1.18. The pooler
  drops the request of a client that has gone, so 28 sessions still piled up in 30 s. And when PostgreSQL was paused for 15 s, the driver closed the request's socket after 10 s, which crashed PgBouncer itself.
- **Rejected:** `Statement.setQueryTimeout` sends the same request, and makes the statement wait for it. A session's `statement_timeout` or `client_connection_check_interval` needs two
  more round trips per poll, and a pooler would leave the setting in another client's session.
- **Test:** `BackgroundStatementTest`; its cases fail without the fix.
- **Cost:** A poll behind a lock fails, and drops the results, after 1.5 s instead of 2 s.
