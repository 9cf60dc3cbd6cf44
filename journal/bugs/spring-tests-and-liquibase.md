# The starter broke existing tests, and Liquibase with its own user

- **Found by:** a model tester.
- **Symptom:** Every `@SpringBootTest` failed for lack of a cluster file. Liquibase's migrations were refused at the barrier.
- **Cause:** The starter was on in tests too. Only Flyway's own data source was wrapped.
- **Fix:** In a `@SpringBootTest` whose cluster file is unset or missing, the starter is off by default, and logs that. A `SpringLiquibase` bean's data source is wrapped like Flyway's.
- **Tried:** Turning it off in every test would silently change the tests that use a cluster. Outside a test, a missing file must stay an error. The first version wrapped every data source of Liquibase, and a model tester showed that one for H2 then stopped the start; only PostgreSQL's are wrapped.
- **Test:** `PulseEnabledConditionTest`, and `LiquibaseTest`, which replaces the changelog's run by one statement.
- **Cost:** An optional dependency on Liquibase.
