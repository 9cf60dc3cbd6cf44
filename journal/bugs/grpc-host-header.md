# A gRPC call with `host` was never cached

- **Found by:** a model tester.
- **Symptom:** Behind nginx with `grpc_set_header Host`, 0 of 20 calls hit.
- **Cause:** nginx then sends no `:authority`, and Netty refused the empty one that the sidecar passed on.
- **Fix:** The sidecar falls back to `host`, and passes on no empty authority.
- **Test:** `SidecarCachingTest.cachesCallWithHostHeader`
- **Cost:** None.
