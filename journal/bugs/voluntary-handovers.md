# Leaders that moved without a fault failed requests

- **Found by:** a model that ran the storefront on 45 machines with slow hosts.
- **Symptom:** All three large bursts of errors in the first 330 s of one run (up to 8%, with a read p99 of 2 to 4 s) began with the [handover of a saturated leader](../saturated-leader.md). Two more such handovers came 7 and 9 s into a zone's pause,
  from leaders that had just taken over. In a later run, one leader with about 400,000 grants returned to its preferred replica, and 7% of the requests failed for 20 s.
- **Cause:** Every holder reclaims every key from the successor, whose code is cold. A queue is also the normal state of a new leader, and of any leader while the caches fill. Neither rule weighed that cost.
- **Fix:** The handover of a saturated leader is deleted (its last commit is `e8ea117e`). A leader with over 100,000 grants no longer moves for a preference.
- **Test:** `LeaderPreferenceTest.leaderWithALargeCacheStays`. `SaturatedLeaderTest` is now expected to fail, and the unit test of the deleted detector went with it.
- **Cost:** A leader on a host that is too slow for its shard stays there. After a zone's outage, large shards keep their leaders in the other two zones, so the next outage can hit half of them instead of a third.

The bound of 100,000 lies between two single observations: the one above, and [a move of 82,000 entries](../zone-fault-timelines.md#results) that failed no request. The errors on the slow hosts fell from 0.65% to about 0.1% in the next run,
which also had a new admission rule and cheaper suspensions, so the deletion's own gain is not known.

A leader does not know where the other shards' leaders are, so "move only if one zone leads far too many" was not built.

## Relative rules that were considered

A later model looked for rules that compare, and cannot move many leaders at once. It built neither, because only real machines had shown the harm.

- **Hand over if a follower is twice as fast.** The harmful handovers happened while some hosts had lost 38 to 55% of their CPU time, so this rule would probably have made them too. `SaturatedLeaderTest` needs a decision within about 10 s, which is shorter than the 20 s of errors that one large move caused.
- **Return when the shard's load is a quarter of its peak.** A shard's calls fall by that much when the caches above it have filled, at the same client load, and its writes do so after a bulk load. All shards of a zone would also cross the threshold together.

`LeaderPreferenceTest.leaderWithALargeCacheReturnsWithinADay` is expected to fail.
