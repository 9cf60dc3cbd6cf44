# A held call ignored its timeout

- **Found by:** a model tester.
- **Symptom:** Behind 4,096 calls to a paused service, a call with a timeout of 100 ms took 3.1 s.
- **Cause:** Only its dispatch started its timer.
- **Fix:** A held call is in the list of deadlines too.
- **Test:** `OverloadTest.heldCallTimesOut`
- **Cost:** None.
