# An overload of one expensive endpoint refused cheap requests

- **Found by:** a model tester.
- **Symptom:** At 1,500 large pages a second, between 0.2% and 29% of unrelated reads got 503, more on starved cores.
- **Cause:** In sustained overload every request was refused after a wait of 20 ms, although a cheap one would have got the next slot of the expensive endpoint.
- **Fix:** Partial. While that endpoint still gets slots, the others wait up to 250 ms. With four busy loops on the cluster's four cores, three runs still refused 1.3 to 6% of the reads, and two runs before the change 0.5 and 4.7%, so only the simulated test shows a gain. When the cheap requests are themselves delayed and need more slots than the shared limit has, they are refused. Selecting the expensive endpoint by its offered load was rejected, because it could starve.
- **Test:** `AdmissionControllerTest.refusesOnlyTheExpensiveEndpointWhenBothAreDelayed`; open: `AdmissionKnownIssuesTest.admitsCheapEndpointOnAStarvedHost`
- **Cost:** In such an overload, admitted requests of the other endpoints can wait 230 ms longer.
