# The exit of a sampled server behind a proxy went unnoticed

- **Found by** a model tester, with Gunicorn: old output stayed a hit after the restart of a second server, or of one that its parent did not reap.
- **Cause.** Once any process was watched, a lookup could delay the response by only 10 ms. A client without keep-alive then closed its socket before the search
  of `/proc` reached it. And `ProcessHandle.isAlive` is true for a zombie.
- **Fix.** The response waits for up to 1 s if no known process owns the socket, and after a lookup that failed. A zombie counts as exited.
- **Test.** `ApplicationReloadTest.dropsResultsOfASecondServerWithAnotherParent`.
- **Cost.** For a server that calls through child processes, one outbound request per second waits for the whole search. With 15,000 descriptors, 5 of 11 sampled misses took about 110 ms instead of 20.
