# `assertHit` failed for a cacheable result

- **Found by:** a model developer, whose test called every read of the storefront in one kit. The second cause was found by reading, and then shown by a test.
- **Symptom:** After other calls, a read stayed unsaved, although it hit in a kit of its own.
- **First cause:** A link has a lease for each height that it has carried, and a result is saved only if its inputs' leases reach its own limit (R6). The kit leased each link in advance, but only for height 1. A new height could lag, and the kit's clock stands still, so it never caught up.
- **Second cause:** Once some tens of an endpoint's results have been invalidated without a hit, the reuse filter saves only repeated misses. That suits production, but makes a test depend on its earlier calls.
- **Fix:** The kit leases all 16 heights of every link, in ascending order, so each limit is first computed from every lease beneath it. After a read's miss, it looks the result up once, which counts as reuse.
- **Rejected:** Advancing the clock and repeating the call would run handlers twice, which `getRunCount` shows.
- **Test:** `WorkloadApplicationTest.theTestKitCachesEveryReadOfADeepCallGraph`, which was expected to fail, and `TestKitTest.cachesTheFirstCallAfterManyResultsThatNeverHit`.
- **Cost:** A test that starts a kit of 45 services took 2.2 s instead of 1.7 s, in one run each on a busy machine. With three services, no difference showed.
- **Not changed:** As in production, an endpoint that has been uncacheable 32 times in a row does not save its next result. That is by reading.
