# A test of default settings failed now and then

- **Found by** one run of the full build: `SessionTest.dropsResultsWhenDefaultsChange` never saw the new default.
- **Cause.** The test evicted the pool's connections while the pool was still opening one. That one kept the old default, so the old answer was correct.
- **Fix.** The test waits for a full pool first. With each connection delayed by 1 s, it fails at the same line without the wait, and passes with it.
