# Commits at a round trip of 3 ms

## Problem

The write pipeline kept one log entry outstanding, and MicroRaft one request per follower. Between zones, a write therefore waited for the previous entry's round trip before its own began.

## Measurement

One shard of five replicas in three zones, with three gateways that write uniformly to 100,000 keys that nobody holds. All eight processes and the client shared four cores of a busy machine, so only
the differences mean much. The variants alternated in one warm cluster for 3 s each, three times. The commit before the one that adds this entry has the switches. CPU is that of all five replicas.

Poisson arrivals at 1,000 writes/s:

| Round trip | Appends | Outstanding entries | p50, ms | p99, ms | Store CPU per write, µs |
|--:|---|--:|---|---|---|
| 3 ms | One in flight | 1 | 10.0, 9.2, 9.4 | 23, 19, 21 | 1,201, 930, 925 |
| | Pipelined | 1 | 8.7, 9.2, 11.5 | 44, 17, 25 | 1,188, 861, 1,007 |
| | Pipelined | 2 | 7.1, 7.1, 8.1 | 19, 18, 34 | 1,202, 1,036, 1,051 |
| | **Pipelined** | **3** | 6.8, 5.6, 7.1 | 19, 16, 48 | 1,184, 1,010, 1,246 |
| 0 | One in flight | 1 | 1.6, 2.2, 2.1 | 9, 27, 8 | 992, 1,130, 889 |
| | Pipelined | 1 | 1.6, 2.2, 2.4 | 9, 7, 23 | 913, 965, 1,106 |
| | Pipelined | 2 | 1.9, 1.7, 1.9 | 13, 7, 8 | 898, 885, 893 |
| | **Pipelined** | **3** | 2.4, 3.3, 2.1 | 9, 14, 8 | 993, 1,024, 975 |

A closed loop with 64 connections:

| Round trip | Appends | Outstanding entries | Writes/s | Store CPU per write, µs |
|--:|---|--:|---|---|
| 3 ms | One in flight | 1 | 3,861, 4,796, 5,021 | 272, 217, 193 |
| | Pipelined | 2 | 4,760, 5,038, 4,527 | 237, 247, 247 |
| | **Pipelined** | **3** | 5,213, 4,909, 3,482 | 263, 230, 346 |
| 0 | One in flight | 1 | 6,658, 5,882, 7,651 | 170, 185, 142 |
| | Pipelined | 2 | 6,836, 6,757, 6,846 | 163, 155, 160 |
| | **Pipelined** | **3** | 6,532, 6,443, 6,466 | 164, 171, 164 |

## Decision

Three outstanding entries. The median write at 3 ms falls by about 2.6 ms, for about an eighth more store CPU. The p99 is noise here, and throughput did not change: group commit already
absorbed the round trip, and the closed loop was probably limited by the shared cores. Without a round trip, the [interval between entries](store-writes.md#an-interval-that-follows-the-load) binds first, so little changes.

Pipelined appends gain nothing for one outstanding entry. Several outstanding entries without them were not measured, because the second would wait in MicroRaft instead. Leadership checks no longer wait behind an append either; that was not measured apart.

A follower syncs once per request, so a pipeline would multiply the syncs of a slow disk. A follower that is more than four entries or 256 KiB behind therefore gets MicroRaft's batches again.

The cost is per entry and replica, about five times as much per write at 1,000 writes/s as at 5,000. Fewer, busier shards are thus cheaper. The simulated log still keeps one request in flight.
