# Migrating from one of two instances

## Problem

In the scale simulation, a rolling restart of a two-instance service refused thousands of requests, and 270,000 results were revoked when the
second drain ended. The timeline showed two causes.

- **Resends were too slow.** Their window grew only while latency was within 10 ms of twice its minimum. A hit at the successor takes 3 ms and a miss
  three levels deep 30 ms, so the window took depth for queueing. The drain's timeout then revoked what had not moved.
- **`GO_AWAY` moved every call at once,** to a successor that had restarted a moment earlier. Slow start cannot help the only remaining instance.

## Options

| Option | Verdict |
|---|---|
| Ignore latency, and yield only to congestion notices | Not built. Every migration, however small, would run until some queue reached 10 ms. |
| Delay a drain until the other instances have finished their slow start | Not built. It adds up to 10 s to a drain without traffic, and warms no cache. |
| A schedule per round: behind it, only congestion notices limit the window | Chosen |
| Two rounds: the draining instance serves new calls during the first | Chosen. Only resends, which back off, reach the cold code. Without entries the round takes no time. |

The drain's limit rose from 10 to 15 s for the second round, and its `request_timeout` now counts from the end of the migration. Refusals and timeouts no longer
count among the four errors that end a migration.

## Figures

`pullwick-peak.yaml` and `pullwick-full-size.yaml` at `--scale 0.01 --rate-factor 2 --hosts 15 --shards 4 --real-time --key-share 0.3`: 8,000 requests/s, one seed. One `pricing`
instance crashes for 5 s, and both `promotions` instances restart within 20 s. Read p99 without a fault is about 100 ms. The two changes were not measured apart,
but only the schedule applies to the crash.

| | Before (`d5aeca3`) | After |
|---|--:|--:|
| Crash: suspended results at the peak | 49,000 | 25,000 |
| Crash: time until none is suspended | 30 s | 5 s |
| Crash: read p99 of the worst second | 422 ms | 223 ms |
| Restart: refused requests | 1,032 | 0 |
| Restart: read p99 of the worst second | 1,761 ms | 124 ms |
| Restart: results revoked in the second in which the last drain ends (about 4,000 without a fault) | 78,000 | 4,000 |

The crash refused nothing in either run. The second drain took 11 s, of which the cold successor accepted about 500 resends a second for the first three.

A small cache does not warm the successor. In `two-instance-deploy.yaml`, with 800 pages, read p99 fell only from 4.7 to 0.5 s, where I had expected 0.2 s; that test allows 1 s.
