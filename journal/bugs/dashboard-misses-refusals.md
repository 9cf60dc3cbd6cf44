# The dashboard showed no errors while writes got 503

- **Found by:** a model tester.
- **Symptom:** Stalled uploads filled the budget for request bodies, and no metric counted the refusals.
- **Cause:** The HTTP server refused those requests before they reached an endpoint.
- **Fix:** The gateway counts each as an overloaded miss of the endpoint that it names.
- **Test:** `MemoryAccountingTest.countsRefusedUploads`
- **Cost:** A request whose response is replaced counts twice.

The tester's script was rerun with the dashboard's token added to its URL.
