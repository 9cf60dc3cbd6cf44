# A write that waited for a new link started after its deadline

**Found by** a model tester. With 600 ms of delay each way while a link connected, a client got 504 at second 5, and its write applied at second 6.2.

**Cause.** A write's timeout is relative, and the callee subtracts the age of the [timestamp](delayed-write-applies.md) before it. A frame that was queued before the handshake had none.

**Fix.** Such a write gets a timestamp too. A slow handshake is also a bad sample of the clocks' offset, so the caller sends a current timestamp ahead of the queued frames. This is in the transport, so it covers services, the store and its relays. The previous release reads both.

**Not chosen.** Holding every write in the caller until the first pong costs a round trip, misses the relays, and would need a second path for a store write that stalls.

**Test.** `LinkTest.subtractsTheWaitForTheHandshakeFromTheTimeoutOfAWrite`. Its first version let the callee pause just after sending its handshake, and then failed: the callee reads every timestamp late, and cannot see their age.
That is the known remaining error, the delay of a link's fastest timestamp.

**Cost.** One more packet for a link whose first frames include a write.
