# A GET through the write endpoint ran twice

**Found** by a model tester. The application's connection closed before its response, and a counter rose by 2.

**Cause.** The client chose to retry by the method.

**Fix.** It chooses by the endpoint.

**Test.** `ApplicationFaultTest.getThroughTheWriteEndpointIsNotRepeated`

**Cost.** None.
