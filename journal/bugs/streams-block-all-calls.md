# Streams at a server's limit blocked all calls

- **Found by:** a model tester.
- **Symptom:** With a limit of 64 streams and 64 subscribers, every further call through the sidecar timed out.
- **Cause:** The sidecar assumed a limit of 100, and Netty queued the excess behind streams that never end.
- **Fix:** Each connection uses the limit in its server's SETTINGS. Calls that precede those are refused by the server, as a direct client's are.
- **Test:** `Http2ProxyTest.callsDoNotWaitForStreamsAtTheServersLimit`
- **Cost:** None.
