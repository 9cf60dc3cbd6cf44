# A paused callee filled its caller's heap

- **Found by:** a model tester.
- **Symptom:** A gateway whose handlers read 600 kB and then called a paused service exited with `OutOfMemoryError` after 26 s.
- **Cause:** A link keeps each request until its response, and a timed-out exchange still referred to every response of its finished run.
- **Fix:** A completed exchange drops its listener and its argument.
- **Test:** `TimedOutCallTest`
- **Cost:** None.
