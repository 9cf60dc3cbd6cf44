# Spring: a result that a method authorized by decoding a JWT outlasted the token

- **Found by:** a model tester's lead, which a test confirmed.
- **Symptom:** A method that called `JwtDecoder.decode` on its argument was cached without an expiry.
- **Cause:** Spring Security's validator reads the clock, and all reads by Spring counted as a framework's own.
- **Fix:** Inside a method, the reads of its JWT and one-time token packages count as the application's.
- **Test:** `VolatileInputTest.cachesResultOnlyWithExpiry`, with `jwt`
- **Cost:** Such a method has hits only if it calls `PulseCache.expireAt(jwt.getExpiresAt())`.
