# A declared bytea parameter named another row

A model tester found it. Go writes `[]byte` as Base64 in JSON, which is valid input for `bytea`. A deleted session stayed a hit.

**Cause.** The sidecar took the text of a `bytea` to be the same in every driver.

**Fix.** A declared `bytea` selects the whole table, as dates and floating-point numbers do. Accepting only texts that begin with `\x` would need a plan for each value, and a driver may send those very characters as the bytes.

**Test.** `ParameterTest.externalQueryDoesNotAssumeEncodingOfBytes`.

**Cost.** Every change of the table invalidates such a result. JDBC queries are unaffected.
