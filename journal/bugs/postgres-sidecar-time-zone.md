# The time zone of a sidecar's application

A model tester found it. A join on `timestamptz::date` tracked the wrong day, and a new time zone of the server left old results.

**Cause.** The sidecar evaluated the cast in its own session, whose time zone the JDBC driver sets.

**Fix.** A declared query narrows only through casts between listed types that no setting affects. A reload of the server's
configuration drops the results of an instance with declared queries.

**Tests.** `ParameterTest`.

**Cost.** Such joins depend on the whole table, and each reload empties a sidecar's results. Speed was not measured.
