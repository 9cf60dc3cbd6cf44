# Old output outlasted a gradual reload behind another proxy

- **Found by** a model tester, as a lead. With two Node.js servers behind a proxy that restarted in turn, the second one's old output stayed a hit.
- **Cause.** The sidecar watched only sampled processes. After the first exit it sampled the new server, and the remaining old one refilled the cache unwatched.
- **Fix.** A sample also watches the server's siblings with the same executable. Each exit causes a new sample, so the last old worker is known before it exits.
  The first version made `dropsResultsWhenTheServerBehindAProxyRestarts` fail on a busy machine: with a sibling still watched, the first lookup after a restart
  got 10 ms instead of 1 s, or was skipped behind an unfinished one. The first sample after any change is now never skipped, and has the long timeout.
- **Test.** `ApplicationReloadTest.dropsResultsOfEveryWorkerBehindAProxy`.
- **Cost.** Behind another proxy, one more listing of `/proc` per second with misses, and an unrelated sibling's exit drops the results.
- **Still open.** A server with no sampled sibling (`SidecarKnownIssuesTest.dropsResultsOfAnUnsampledServerBehindAProxy`). It may even run on another host,
  and nothing tells a proxy from an application.
