# Spring: another method's lifetime excused a clock or a random number

- **Found by:** a model tester.
- **Symptom:** An interceptor's `private, max-age` gave one user's random code to others. A method that read the clock was cached for the `max-age` of a nested method.
- **Cause:** Every lifetime counted as the declaration that the result may be reused despite such inputs.
- **Fix:** A lifetime beside a prohibition, and that of a nested method, still limit the result. The first excuses no input, and the second only the nested method's own.
- **Test:** `RenderingTest.presetLifetimeDoesNotShareARandomNumber`, `VolatileInputTest`
- **Cost:** None measured.
