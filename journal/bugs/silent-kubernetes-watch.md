# A silently dropped watch hid new pods for minutes

- **Found by:** a model that read the documents.
- **Symptom:** An instance learned of no new pod for 5 to 10 minutes.
- **Cause:** The JDK's WebSocket does not await the answers to its pings, so only the informer's timer replaces the connection.
- **Fix:** That timer is 30 to 60 s. The informer has no public setting for it, so `SliceWatch` reaches its reflector by reflection.
- **Tried:** Restarting the informer would list again from any API server's cache, which may be older than what the instance knows.
- **Test:** `KubernetesProviderTest.watchTimesOutWithinAMinute` checks the timeout. A model tester dropped the connection at a proxy: recovery took 89 to 117 s in four runs, because the client waits a further minute for the answer to its close.
- **Cost:** Each watch reconnects ten times as often. By calculation, 2,500 instances with five watches each open 280 connections a second to the API servers. That was not measured.
