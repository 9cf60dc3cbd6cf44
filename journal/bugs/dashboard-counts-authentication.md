# The dashboard counted authenticated requests twice

- **Found by:** a model tester.
- **Symptom:** 10 requests a second without a hit showed as 20 with 50% hits.
- **Cause:** The authenticator is an endpoint of the entry service, and was summed with the others.
- **Fix:** An authentication counts only if its request ends with it.
- **Test:** `ClusterViewTest`
- **Cost:** None.

The tester's script was rerun with the dashboard's token added to its URL.
