# A call between services lost its `Forwarded` host

- **Found by:** a model tester of the fix for clients' addresses.
- **Symptom:** With `X-Forwarded-For` in `ignored_headers`, a callee saw no tenant host, and tenants shared one key.
- **Cause:** To keep a relayed address from splitting the callee's cache, the sidecar removed all of `Forwarded`.
- **Fix:** It replaces only the addresses, as an entry sidecar does.
- **Test:** `ForwardingHeadersTest.removesIgnoredAddressThatApplicationRelays`
- **Cost:** None.
