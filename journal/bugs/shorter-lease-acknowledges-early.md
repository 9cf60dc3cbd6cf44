# A sidecar that restarted with a shorter lease acknowledged a version too early

- **Found by:** a model that read the journal, and a model tester.
- **Symptom:** `lease.duration` fell from 16 s to the default at a restart. A partitioned caller served the old version for 4 to 5 s after `PUT /version/2` had returned 200.
- **Cause:** The successor waited for its own lease or 4 s, and had no record of its predecessor's.
- **Fix:** A sidecar grants at most 4 s. A record in the store was rejected: a cluster may have no store, and the record would have to precede the first save and outlast the last lease. The wait now also uses the lease's clock, since a time daemon can speed the JDK's timer up by 8%.
- **Test:** `ApplicationVersionTest.grantsNoLongerLeaseThanASuccessorAwaits`
- **Cost:** A longer `lease.duration` no longer applies to a sidecar's own results.

A store leader inherits its predecessor's wait from the log. It guesses only if the entry with that wait was itself lost, after an accepted loss, while the lease was also lowered from above 4 s. That case has not been reproduced.
