# A gRPC sidecar's drain cut off running calls

- **Found by:** a model tester.
- **Symptom:** SIGTERM on a busy connection failed all of its calls, also writes that the application applied.
- **Cause:** The one GOAWAY named the last stream. Netty took the DATA of a call that crossed it for a connection error.
- **Fix:** The GOAWAY excludes no stream. The connection closes once its client has acknowledged a PING, or after 2 s, and its streams have ended.
- **Test:** `Http2ProxyTest.drainKeepsTheStreamsOfABusyConnection`
- **Cost:** None.
