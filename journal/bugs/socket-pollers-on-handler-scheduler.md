# A busy endpoint stopped the JDBC calls of others

- **Found by:** a model tester.
- **Symptom:** While one endpoint computed, the queries of other endpoints got 504.
- **Cause:** The JDK's socket pollers are virtual threads, which inherited the scheduler of the first handler that used a socket.
- **Fix:** `VirtualThreads` starts the pollers before it creates a handler thread.
- **Test:** `SocketPollerTest`
- **Cost:** The pollers also start in a process that does not need them.
