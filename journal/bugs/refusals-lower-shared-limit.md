# One endpoint's refusals made a gateway refuse the others

- **Found by:** a model tester.
- **Symptom:** While an inner endpoint's handlers computed forever, 26 to 31% of the requests to an unrelated gateway endpoint got 503.
- **Cause:** Each refusal counted as congestion, which lowered the one admission limit to its minimum.
- **Fix:** Refusals do not count while most requests of their endpoint are refused and those of the others are timely.
- **Test:** `AdmissionControllerTest.admitsUnrelatedEndpointWhileCalleeRefuses`
- **Cost:** The callee, not the gateway, then refuses that endpoint's excess.
