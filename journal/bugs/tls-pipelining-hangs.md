# Pipelined requests over TLS hung

- **Found by:** a model tester.
- **Symptom:** 2 of 5 pipelined writes were answered, and clients that kept sending exhausted direct memory.
- **Cause:** To parse its buffered input again, `RequestReader` fired an empty buffer through the pipeline, where the TLS handler consumed it.
- **Fix:** The reader passes the buffer to its own decoder.
- **Test:** `HttpsTest.answersPipelinedWritesWithoutFurtherInput`
- **Cost:** None.
