# Reads failed when a partition healed

- **Found by:** a model tester, in the fix that replaces silent links.
- **Symptom:** After a partition of about 4 s, some 60 of 360 requests got 503 although they had time left.
- **Cause:** The links to both instances closed together, which used up a read's two attempts on unhealthy instances before it tried a new link.
- **Fix:** That limit ends only an attempt that could not be sent; sent ones have their own limit of three. That alone left one 503 per run, so a stall and the later failure of the same link now count once.
- **Test:** `ServiceRouterTest.readOutlastsLinksOfTwoUnhealthyInstancesOnlyIfTheyWereOpen`, `stallAndFailureOfOneLinkCountAsOneLostAttempt`.
- **Cost:** A read can make one more attempt before it fails.
