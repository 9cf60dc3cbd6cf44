# A series of stalls costs a fast holder its grants

- **Found by:** the simulator, in about one of 1,000 seeds with outages.
- **Symptom:** After intermittent partitions, unchanged results were lost. No read was stale.
- **Cause:** A ping that a partition had held counted as a slow round trip. The next ping left at the next scan, often after the next partition had begun. Three of those impaired the holder (R21).
- **Fix:** After a round trip of a lease interval or more, a suspect holder is pinged again at once.
- **Test:** `SlowHolderTest.holderThatStallsRepeatedlyKeepsItsGrants`.
- **Cost:** None measured. The ping was due anyway.
- **What failed:** Repeating every slow ping cleared a holder that stalls for 300 ms at a time, which should lose its grants. Using the ordinary rule for pings skipped holders that were silent by then, and left a fifth of the cases.
