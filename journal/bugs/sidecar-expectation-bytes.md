# An expectation failed on an equal value

**Found** by a model tester. A Node.js application read the `2.0` that a Java service had written, expected `2`, and never
committed.

**Cause.** The store compares bytes, and the sidecar's tables used the byte codec, for which the client skips its comparison of
values.

**Fix.** Expectations use `JsonValueCodec`, which sorts members and normalizes numbers, so the client's existing retry with the
stored bytes applies.

**Test.** `OutboundProxyTest.expectationComparesJsonValues`

**Cost.** A read and a second commit if the row is not in the normal form.
