# An admission test was given a shorter stall

- **Found by:** a model reviewer of the tests' history.
- **Symptom:** `keepsItsLimitThroughAStallOfEveryLink` went from a stall of 800 ms to one of 500 ms after it had failed.
- **Cause:** The test was wrong. At 8,000 requests a second, the longer stall queues more than the documented 8,192 requests, so refusals are required.
- **Fix:** Two further tests have the original times. At the original rate, nothing is refused before 8,192 wait, and nothing 3 s later. At half of it, nothing is refused.
- **Test:** `AdmissionControllerTest.refusesOnlyAtTheQueueLimitAfterALongStallOfEveryLink`, `refusesNothingAfterALongStallOfEveryLinkAtHalfTheRate`
- **Cost:** None.
