# Old output outlasted a gradual reload behind another proxy

- **Found by** a model tester, as a lead. With two Node.js servers behind a proxy that restarted in turn, the second one's old output stayed a hit.
- **Cause.** The sidecar watched only sampled processes. After the first exit it sampled the new server, and the remaining old one refilled the cache unwatched.
- **Fix.** A sample also watches the server's siblings with the same executable. Each exit causes a new sample, so the last old worker is known before it exits.
  The first version made `dropsResultsWhenTheServerBehindAProxyRestarts` fail on a busy machine: with a sibling still watched, the first lookup after a restart
  got 10 ms instead of 1 s, or was skipped behind an unfinished one. The first sample after any change is now never skipped, and has the long timeout.
  A second tester got 0 hits of 400 beside an unrelated Python job that the same shell repeated, so a sibling must also have the same first argument that is no option.
  That failed open: a third tester restarted `server -port 8001` and `server -port 8002`, whose ports counted as scripts, and old output stayed a hit.
  A sibling is now left out only if the executable is a known interpreter, and both scripts are certain and differ. A fourth tester found that `java --module=NAME PORT` still gave the port; an option that contains the script now leaves it unknown.
- **Test.** `ApplicationReloadTest.dropsResultsOfEveryWorkerBehindAProxy`, `dropsResultsWhenASiblingWithAnOptionValueExits` and `keepsResultsWhenASiblingWithAnotherScriptExits`.
- **Cost.** Behind another proxy, one more listing of `/proc` per second with misses, and the exit of a job with the server's script, or with an unknown option before either script, drops the results.
- **Still open.** A server with no sampled sibling (`SidecarKnownIssuesTest.dropsResultsOfAnUnsampledServerBehindAProxy`). It may even run on another host,
  and nothing tells a proxy from an application.
