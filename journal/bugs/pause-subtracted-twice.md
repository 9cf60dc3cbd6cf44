# A callee's pause was subtracted twice from a write's timeout

- **Found by:** a model tester.
- **Symptom:** After a pause of 3 s, a write with 2 s left got 503.
- **Cause:** The link subtracted the measured delay, and the dispatcher subtracted the pause that it contained.
- **Fix:** The dispatcher subtracts only the part of its pause that exceeds the link's delay. It still covers callers of earlier releases, which send no timestamps.
- **Test:** `HandlerTimeTest.resumedInstanceStartsWriteThatHasTimeLeft`
- **Cost:** None.
