# Spring: a call by service name did not follow redirects

- **Found by:** a model tester's lead, which a test confirmed.
- **Symptom:** A read of a moved path, which succeeds over plain HTTP, did not get the resource from Feign, `RestClient` or `WebClient`.
- **Cause:** The link replaces the HTTP client, which is what follows redirects.
- **Fix:** A GET or HEAD follows up to 20 redirects within the service, if the client is configured to. Each step is a tracked call. Any other redirect
  is returned: credentials are meant for one service, and a write that is redirected to a login page must not look successful.
- **Test:** `RedirectTest`
- **Cost:** A caller that reads `Location` itself must turn redirects off.
