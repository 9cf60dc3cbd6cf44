# Spring: results stayed cached after a framework was reconfigured (partly open)

- **Found by:** a model tester.
- **Symptom:** With the declaration that every application makes, 3 of 3 reads after `JdbcTemplate.setMaxRows` had the old rows, without a bound.
- **Cause:** That declaration had replaced the hooks in the setters, and the expected failure had become a test without the declaration.
- **Fix:** The setter hooks are back, and cover a row mapper's conversion service and the application's subclasses too. Each read of a property checks that it still has the value that the run first saw. Every result expires after `trusted_result_lifetime`.
- **Tried:** [The options](../checks-each-use.md#framework-configuration) for a complete fix.
- **Test:** `LibraryConfigurationTest.dropsResultsWhenTemplateIsReconfigured` and `noticesConverterThatIsAddedToRowMapper`; `SpringKnownIssuesTest` has the bound, and four expected failures: another framework object's setter, a library's dynamic proxy as a callback, an assignment through a `VarHandle` with `cacheAtCallers`, and a bound collection that changes back during a run.
- **Cost:** Each key runs once more in 5 minutes, so a key that is read less often never hits.
