# An entry sidecar ran cross-origin writes

**Found** by a model tester. A POST that a browser marked as cross-site reached the application. A Java gateway answers 403.

**Cause.** The check was only in `GatewayRoute`.

**Fix.** `InboundProxy` uses the same `isCrossOrigin`. OPTIONS passes, since reads need preflights. Applications that serve
another origin on purpose list it in `allowed_origins`; without that field they would have had no upgrade path.

**Test.** `RequestChecksTest.refusesACrossOriginWrite`

**Cost.** An upgrade step for applications that use CORS.
