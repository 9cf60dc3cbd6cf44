# HTTP clients prolonged a drain, or lost an upload to it

- **Found by:** a model tester.
- **Symptom:** With a pipelining client, or one that did not read, a drain took 25 s, exited with 1 and made writes wait a lease. An upload was closed without a response.
- **Cause:** The drain of the gateway had no timeout before that of the process, and a connection within a request body counted as idle.
- **Fix:** A stalled transfer ends after 4.5 s, input is discarded after 8 s, and output ends after 18 s. An upload that progresses is not idle.
- **Test:** `HttpServerTest.drainAnswersAnUploadButEndsStalledAndPipeliningClients`
- **Cost:** Requests that arrive 8 s into a drain get no response, and do not run.
