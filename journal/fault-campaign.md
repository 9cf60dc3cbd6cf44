# Faults against real processes

The simulator cannot see sockets, disks, Raft or process start-up, so `pulse bench --random-faults` repeats the exercise on
real processes. Current figures are in `docs/performance.md`.

## The workload

The storefront is a poor detector: most of its writes change nothing that is read soon afterwards, and its 102 JVMs kept
seven cores saturated for two minutes at 600 requests per second. `diamond-race.yaml` mostly misses, and a lease bug needs
a hit. `fault-campaign.yaml` was written for the purpose: 17 processes, nine of ten reads hit, counters never repeat a
value, and every write is read back through another gateway. Fault durations are log-uniform from 0.2 to 6 s, so that they
end on both sides of the link timeout, the lease and the election timeout.

## What the runs found

No run in mode `strict` had a violation. They found these other defects:

| Symptom | Cause | Change |
|---|---|---|
| Traffic fell from 13,000 to 400 requests per second after 545 s, and the first campaign was abandoned unchecked. | A resize added gateways while the generator's pools for the old ones were full. It ran out of file descriptors, and the event loop only logged the exception that ended the stream. | One bound on all connections, and such an exception fails the run. |
| A stopped process outlived an interrupted benchmark. | It could not notice that its owner had gone. | The owner kills its processes on exit. |
| 13 connection resets in a rolling restart of three gateways. | A gateway closed its listener in the same instant as it began to fail `/readyz`. | It serves normally for one more second. Six rolling restarts then lost no request, against 7 without the delay (one run each). |

## Wrong guesses

The first goodput search stopped at 2.2 of 6 cores, because write p99 was 23 to 94 ms at every rate. The first suspect was
the disk, but its `fdatasync` p99 was 4.5 ms. The second was the hypervisor, which took 7% of that machine's CPU time. A
defect that fits the symptom turned up elsewhere: a log entry that was proposed during a leadership check waited for the
next Raft heartbeat.

## With one limiter and lapsing leases

One run of `pullwick-peak.yaml` and `pullwick-faults.yaml` at `410ef6dd`, with the default codec, on 19 server cores of a machine that ran other tests. All 1,456,542 replies were checked, with no violation, and
13 of the 16 objectives were met. The misses were latencies after a fault: a read p99 of 96 ms after an instance's crash (limit 50), and read and write p99s of 226 and 188 ms after a leader's crash (limits 50 and 100).
The drop of all caches failed 13% of the reads for 14 s, where the previous run had failed 39% for 22 s. The longest write took 2,851 ms.
