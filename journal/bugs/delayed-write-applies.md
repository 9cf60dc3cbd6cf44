# A write that the network delayed overwrote a later one

**Found by** a model tester. A write timed out in a partition, another client's write was acknowledged, and the first applied when the
partition ended.

**Cause.** A request's timeout is relative, and began when the callee read it.

**Fix.** A timestamp precedes each write on a link, and the callee subtracts the excess over the link's least delay. This covers the store,
its relays and services. A deadline on the callee's clock, or a ping before each sparse write, would be exact, but costs a round trip.
The remaining error is the delay of the link's fastest timestamp, which the handshake timeout bounds. Peers of earlier releases send none.

**Test.** `DelayedWriteTest`, `LinkTimestampsTest`.

**Cost.** 12 bytes per write and per second of a busy link, and writes are no longer held for batching. After a pause that the caller's
clock does not count, its writes on existing links have that much less time for 30 s. Speed was not measured.
