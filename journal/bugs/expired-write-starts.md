# Expired write starts

- **Found by:** a model tester.
- **Symptom:** A resumed instance started writes 12 s after their request.
- **Cause:** The relative timeout began when the frame was read.
- **Fix:** The callee subtracts its own pause. Delay in the network is still not counted.
- **Test:** `HandlerTimeTest`.
- **Cost:** New writes may be refused for 250 ms after a long pause. Speed was not measured.
