# Clock correction keeps results

- **Found by:** a model tester.
- **Symptom:** A future price stayed a hit after the clock was corrected.
- **Cause:** An expiry is only an upper bound.
- **Fix:** `ClockMonitor` revokes results when the clock is before a time that was read.
- **Test:** `HandlerTimeTest`.
- **Cost:** Speed was not measured.
