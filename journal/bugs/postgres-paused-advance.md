# A paused instance kept the lock of an advance

A model tester found it. An instance was paused between `pulse.advance_generation` and its `COMMIT`. New instances cached nothing, and the
server ran out of connections.

**Cause.** Each other advance waited for that lock until the client's timeout, which left its session waiting on the server.

**Fix.** The advance and its `COMMIT` are one round trip, and the server ends a wait for the lock after 1 s.

**Tests.** `StoreCopyTest.serverEndsTheWaitForAnotherAdvance`. Only the tester's script checks the round trip.

**Cost.** None known.
