# Local access without credentials

- **Found by:** a model tester.
- **Symptom:** The dashboard showed keys to any local user, and a loopback gateway accepted any `Host`.
- **Cause:** Neither was checked.
- **Fix:** The dashboard URL has a random token. The gateway checks a browser's `Host` unless `Via` is present.
- **Test:** `DashboardServerTest` and `HttpGatewayTest`.
- **Cost:** A local reverse proxy must add `Via`. Speed was not measured.
