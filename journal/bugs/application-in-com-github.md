# An application in `com.github` did not start

- **Found by:** a model tester.
- **Symptom:** Services and store replicas ended with a `BootstrapMethodError`.
- **Cause:** The organization was `com.github`, so Caffeine, which the hooks use, got hooks itself.
- **Fix:** An organization at GitHub or GitLab includes the account, and Caffeine is never selected.
- **Test:** `OrganizationTest`
- **Cost:** Classes of another account under `io.github` are now another library's.
