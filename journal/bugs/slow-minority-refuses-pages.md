# A few slow hosts or one shard made gateways refuse pages

**Found by** a model that measured 45 machines: with one shard in 20 without leases, a zone refused a third of its requests beside idle cores.

**Cause.** Any notice, of a wait for a lease or of a queue of 10 ms at one instance, made a late request lower its endpoint's limit. Nearly every large page has such a notice and is late, although the slow host keeps up.
The same held for a gateway's own short queue.

**Fix.** Callers mark the notices that only a minority of their calls have. Those and stalls count only for very late requests, or in a wide fault, surge or overload. A gateway's own queue counts from 50 ms. [The design](../slow-minority.md) has the options, and the first attempt, which made a zone's pause worse.

**Test.** `SlowMinorityTest`. Seven of its cases fail if every notice counts in full. It models the calls, so no test covers the notices' path through `Exchange` and `PeerRequest`.

**Cost.** An overload of one instance among several is, at a steady rate, limited from a standing delay of 100 ms instead of 10 ms, so its admitted requests are slower. That includes a service with one instance per zone.
