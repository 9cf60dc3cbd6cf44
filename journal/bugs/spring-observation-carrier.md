# Spring: a header that was read through an observation was in no key

Found by a model tester. A method read its tenant from `ServerRequestObservationContext.getCarrier()`, and one tenant hit another's
result.

**Cause.** The observation holds the request from before the run, not the `RecordingRequest`. The same holds for its response and
its path pattern.

**Fix.** `Hook.OBSERVED_REQUEST_ACCESS` prevents the save. Predicates, conventions and filters of observations are exempt: they
often read the server's request, and only affect telemetry. A handler of the application is not, since it may copy a header to an
outbound call.

**Test.** `ObservedRequestTest`, whose three reads were cached before the fix.

**Cost.** Such a method has no hits (`request_state`). A hook cannot replace a return value, so the reads cannot be recorded.
