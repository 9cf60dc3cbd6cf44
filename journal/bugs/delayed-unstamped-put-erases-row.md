# A delayed put without a stamp erases a later version's row

- **Found by:** reading the write path, and then a proxy that held an instance's links for 3.3 s on a cluster of real processes.
- **Symptom:** An instance sent a put before `pulse upgrade finalize`. While it was in the network, the upgrade was finalized and table version 2 wrote
  the row. The put then replaced that row and removed its stamp, so later puts of version 1 were accepted too. Every write got 200.
- **Cause:** A client sends no stamp while its cluster version is 1, and the leader checked nothing for such a put, also after the finalization.
- **Fix:** A finalized leader applies no put or delete of an application that lacks a stamp. It asks the client to repeat the write. That reply follows the
  announcement of the version on the link, so the next attempt is stamped and checked. Restores and moves copy rows with their stamps, and are exempt.
- **Rejected:** Refusing the put would fail requests during every finalization under load. Treating it as version 1 would leave the fingerprint unchecked.
- **Test:** `RowStampTest.putsThatAreInFlightDuringFinalizationAreCheckedAndStamped` in `store/server`.
- **Cost:** One more round trip for the puts that are in flight at the finalization.
