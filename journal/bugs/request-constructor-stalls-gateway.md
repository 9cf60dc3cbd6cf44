# Request constructor stalls a gateway

- **Found by:** a model tester.
- **Symptom:** One GET with `amount=1e99999999`, for a record whose constructor calls `setScale`, left every client of the gateway without a response.
- **Cause:** Requests were decoded inline on the event loop, and large bodies on the JDK's few carrier threads, with no deadline.
- **Fix:** `RequestDecoder` runs the decoding as a preemptible task, and on four threads of its endpoint while one overruns or the body is large. It answers 503 after `request_timeout`.
- **Test:** `RequestDecoderTest`.
- **Cost:** Every request, hits too, passes the loop's queue of preemptible tasks. Five different inputs that never finish stop their endpoint until a restart. Speed was not measured.
- **Later:** One such request and its client's four retries were enough for that. Outside the loop, equal requests now take turns (`retriesOfAStuckRequestDoNotStopItsEndpoint`), so equal large bodies are no longer decoded in parallel.
  A first fix refused the copies of a request that had timed out. A model tester got past it with a client whose own timeout was shorter.
  Replacing the stuck threads was rejected: Java cannot stop them, so each would keep a core busy, and the whole process would fail instead of one endpoint.
