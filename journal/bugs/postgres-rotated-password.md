# Connections outside the pool kept the first password

A model reviewer found it by comparing the code with HikariCP's. After a rotation of credentials, the idle connection that watches the server could not reconnect, and the first commit after a restart of the store was refused.

**Cause.** HikariCP passes its current credentials at each connect. The tracker called the unwrapped data source without them.

**Fix.** `DataSources.tryOpenUnpooled` passes those of the pool, or of its credentials provider. A fallback to the pool was not added: its borrowers may all be waiting for this connection.

**Test.** `PoolSetupTest.secondConnectionHasCurrentCredentials`, which rotates the role, because the test server asks for no password.

**Cost.** None.
