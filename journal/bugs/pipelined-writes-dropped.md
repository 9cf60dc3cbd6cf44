# A disconnect dropped complete pipelined writes

- **Found by:** a model tester.
- **Symptom:** Of 20 writes in one segment, 3 ran after the client had closed the connection.
- **Cause:** A closed connection discarded its waiting request and its buffered input.
- **Fix:** It parses that input, and runs the writes in order. Each request counts against the memory limits until its handler has answered, and no longer only until the disconnect.
- **Test:** `ConnectionFaultTest.runsPipelinedWritesAfterDisconnect`
- **Cost:** At most 4,096 requests are parsed, within the memory for pipelines. Input that a reset destroys in the kernel was never received.
