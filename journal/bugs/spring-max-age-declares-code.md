# Spring: a blanket `max-age` gave ten users one random voucher

- **Found by:** a model tester.
- **Symptom:** An interceptor set `max-age=600` on every path. Ten users with their own credentials got the same `UUID.randomUUID()`.
- **Cause:** A lifetime in a response header counted as `PulseCache.expireAt`, which declares that the result may be shared despite clocks and random numbers. [An earlier fix](spring-expiry-excuses-other-inputs.md) had excepted only `private`.
- **Fix:** A header only limits the lifetime, whether an interceptor, the method or a nested method sets it.
- **Test:** `RenderingTest.presetLifetimeDoesNotShareARandomNumber`, `VolatileInputTest.responseHeaderPermitsNoInput`
- **Cost:** A method that relied on `max-age` to read the clock misses until it calls `expireAt`.
