# The dashboard showed false figures during a zone's pause or drain

**Found by** a model tester, in a browser, with three zones and 16 to 60 requests a second.

| Symptom | Cause | Fix |
|---|---|---|
| "Stalled 0" in 9 of 10 pauses, while 157 requests hung. The chart drew "errors 0/s" beneath the tile "Errors Unknown". | The requests hung in the paused gateway, which reports nothing. Only two tiles knew that. | One rule for the tiles, the chart and the table of zones: while an entry process is silent, 0 is "Unknown", and any other value is a lower bound. A process is silent after 1 s, where it was only unreachable after 3 s. |
| No stall in the other zones either. | A write waits about a second for an election, and the gauge of running handlers is read every 2 s. | The counter `pulse_stalled_requests_total` has the requests that ended after over 0.5 s. |
| No awaited process and no change of leader, in 4 of 4 pauses of the leader's zone. | The dashboard had no memory of a shard's leader, and the election was over by the next poll. | It compares the leader with that of the previous poll, and names an unresponsive leader and its successor. |
| Every service of the demo called the store. | The poll of the cache modes counted as the service's call. | `CallScope.markInternal` keeps such calls out of the metrics. The test then showed a second caller of that kind, the registration of a build. |
| 80 requests/s at a load of 16, and a red "Not ready", after a drain. | A gateway's replays counted as clients' requests. | They are not counted. "Draining or drained" and "Warming up" are notices. |
| One letter per line in the table of zones, at 390 and 700 px. | Nine columns that do not wrap left the first one no width. | Below 900 px, its rows wrap like those of the other tables. |
| Healthy figures for 16 s after the dashboard's process stopped, or for as long as text was selected. | The page noticed only the request's timeout, and marked a paused table with a thin outline. | It warns after 2.5 s without an answer. Paused figures are dimmed, with an alert. |

A response that arrived after its poll could also be replaced by the next scrape before any poll had seen it, which lost its counts. The next poll now uses it.

**Rejected.**

- Stalls as the difference of the latency buckets `+Inf` and `0.5`. That needs no new metric, but a scrape reads the buckets at different times, so a busy instance would show stalls that never happened.
- Subtracting `pulse_warm_up_reads_total` in the dashboard. It includes the copies that callers send, and Prometheus users would still get false rates.
- Not counting internal hits at all. The reuse filter reads that counter, and would stop saving during a warm-up. They have a counter of their own, which only the filter reads.

**Tests.** `LiveZonesTest` runs three zones of real processes, and starts each poll itself. It pauses the leader's zone and one more replica, which prevents the election until a write has stalled.
The stall has ended before the next poll, so the test depends on no timing. `DashboardPageTest` checks the page in Chromium.
By hand, on the grocery example at 16 requests/s, two of two pauses showed the stall, the awaited leader and its successor, and the rate stayed at 15.9 to 16.0 through a drain and a warm-up.

**Cost.** A hit on a callee reads one more field. An audit still counts as a request of its endpoint, at most twice a second per instance, and the calls of a replay count on their edges, because the callees do that work.
A model tester found that the manual denied this, and that `pulse_call_retries_total` includes the retries of the poll. The manual now says both.
