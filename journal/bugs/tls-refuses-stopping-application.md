# With TLS, the proxy refused an application that was stopping

- **Found by:** a model tester.
- **Symptom:** 10 of 10 running writes got 403 for their second store write.
- **Cause:** The proxy knew the application's user only from its listener, which a graceful stop closes first.
- **Fix:** It remembers the last listener's users until another listener appears.
- **Test:** `ProxyUsersTest.withTlsRefusesAnotherLocalUser`
- **Cost:** None.
