# Reads failed at crashed instances beside a live one

- **Found by:** a model tester.
- **Symptom:** Two of three instances had crashed, and a slow store made the third one's leases late. Then 7 to 12% of the reads got 503.
- **Cause:** Without a healthy instance, a call has two attempts. They followed the ring, whether an instance was down or only late.
- **Fix:** Those attempts prefer an instance whose link has not failed.
- **Test:** `ServiceRouterTest.prefersAnUnhealthyInstanceToOnesThatAreDown`
- **Cost:** If that instance is paused, all such calls wait for it, where some failed at once.
