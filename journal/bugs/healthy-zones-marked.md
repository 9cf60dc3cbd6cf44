# Processes avoided healthy zones

- **Found by:** a model that read the logs of runs on 45 machines.
- **Symptom:** When a paused zone resumed, its processes marked their own zone as impaired about 70 times in each of two runs, for up to 2.7 s. Their calls then went to the overloaded survivors. Processes on hosts with 50 ms of delay marked healthy zones for 1.2 s at a time.
- **Cause:** A zone that is cold or busy answers its own processes more slowly than idle store replicas elsewhere do. And a mark needed only round trips of 100 ms and one fast sibling, which a slow host finds among its own processes.
- **Fix:** A caller never marks its own zone, as a grantor already did not. Any mark also needs round trips of three times the median of the timely siblings. A silent peer has no round trip, and is marked as before.
- **Test:** `ZoneHealthTest`, `FailureDomainTest.onlyADomainThatIsMuchSlowerThanMostIsImpaired`.
- **Cost:** A process whose own round trips are near 100 ms avoids a peer only from 300 ms. The gain was not measured apart.

## The other rules

| Rule | Verdict |
|---|---|
| A caller with few links marks a zone because of two slow processes there. | Kept. Most such marks ended within 0.3 s, at the first fast answer. |
| A new leader knows only the two surviving zones, so it could withhold its leases from the busier one. | Kept. This was my guess for the timeouts after a partition. A traced run had no such mark. |
| Many healthy zones are marked during a partition. | In that run, the survivors' 66 marks were all of the lost zone. The other 57 were therefore by the processes that were cut off. |
| A gateway leaves if the store is slow only for it. | Kept. It compares itself with others, and on slow hosts it was back within a second. |
| A stalled instance loses its calls although it answers. | Kept. [Two alternatives](../zone-recovery-traced.md#slow-hosts-in-the-simulation) were no better. |
