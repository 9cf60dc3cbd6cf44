# Spring: more ways to read a clock, a random number or a file were cached

- **Found by:** a model tester.
- **Symptom:** `System::currentTimeMillis`, a `file:` resource, a `RandomGenerator` in a field, SpEL and `KeyGenerators` left hits.
- **Cause:** A method reference has no call site, the newer generators had no hook, and the other reads were attributed to a framework.
- **Fix:** The agent redirects the method reference and hooks those generators. URL handlers and key generators pass a read on to their caller, and an expression is the application's code. A reference that was created before the agent attached is not seen.
- **Test:** `VolatileInputTest.cachesResultOnlyWithExpiry`
- **Cost:** None measured.
