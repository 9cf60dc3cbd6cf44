# A holder that has stalled suspends its whole cache

- **Found by:** a model, in the samples of a zone's pause on 45 machines.
- **Symptom:** When the zone resumed, its instances suspended 2 million results and resumed them seconds later, while they were catching up.
- **Cause:** After its own stall, every link of a holder is late. Its grantors have withheld their leases meanwhile, and a store leader must register the link again. The holder allowed 65 ms for that.
- **Fix:** A current link gets as long as the stall lasted, up to `link_timeout`, once per lease (R9).
- **Test:** `StalledHolderTest`.
- **Gain:** In the simulation of 18 hosts, with two seeds, the return of a paused zone suspended 54,842 and 76,429 entries of service links before, and 0 and 1 after. Those of store links fell from 15,977 and 15,899 to 0 and 8,438.
- **Cost:** A link that fails during the holder's stall is noticed up to 650 ms later.
