# Streams at a server's limit blocked all calls

- **Found by:** a model tester.
- **Symptom:** With a limit of 64 streams and 64 subscribers, every further call through the sidecar timed out.
- **Cause:** The sidecar assumed a limit of 100, and Netty queued the excess behind streams that never end.
- **Fix:** Each connection uses the limit in its server's SETTINGS. Calls wait for those, for at most 20 s, so the server's limit on metadata applies to the first call too.
- **Test:** `Http2ProxyTest.callsDoNotWaitForStreamsAtTheServersLimit`
- **Cost:** One more round trip for each new connection.
