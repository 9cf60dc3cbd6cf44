# A soak at the smallest heap

**Question.** Does any process end, or its live heap grow, in 30 minutes of large values and faults?

**Method.** Commit 4d82a9b6, eight processes on three cores of a busy machine: two gateways, three service instances and three replicas. Each had `-Xmx262m`, the heap of a 512 MiB container, with budgets of 44 and 22 MiB.
74 rows of 1.1 MB filled 90% of the row limit. The load per second was 10 pages of 530 kB, 10 reads of 600 kB from those rows, 10 responses of 3,000 records beside an unjoined call, 2 updates that return their row, and 0.5 puts.

Each of ten cycles of 180 s had these steps:

1. For 25 s, about 180 requests per second of 1.9 kB reach handlers that block for 90 s and ignore interrupts. Three quarters are equal, and each client leaves after 0.5 s.
2. The callee of the unjoined call is paused for 20 s, while those requests triple. Then another callee is paused for 10 s.
3. A gateway, a service instance and a replica restart in turn, in every third cycle by SIGKILL.
4. `jcmd GC.class_histogram` measures the live heap of the four processes that never restart, under load.

At the end, all eight restarted in turn.

**Result.** No process ended by itself, and no log has an `OutOfMemoryError`. Of the 64,097 requests that were not meant to block, one was reset, in a cycle with SIGKILL, and all others got 200.

| Live heap in MiB, cycle | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Gateway | 42.7 | 45.8 | 48.0 | 47.1 | 49.4 | 48.7 | 46.7 | 47.2 | 49.4 | 48.4 |
| Service with large results | 48.0 | 45.0 | 47.1 | 46.1 | 46.2 | 47.2 | 48.2 | 47.2 | 48.1 | 43.1 |
| Paused service | 14.8 | 15.2 | 15.0 | 15.4 | 15.8 | 16.0 | 16.2 | 16.4 | 16.6 | 16.7 |
| Replica | 107.2 | 108.1 | 108.4 | 122.1 | 115.7 | 107.3 | 118.9 | 116.8 | 117.8 | 121.2 |

The paused service's growth is its cache: every request has a new key, and from cycle 2 to 9 its cached responses rose from 4,296 to 13,740, far below the budget. The replica's figure includes its log since the last snapshot, and was back at its first value in cycle 6.

**Not covered.** No real memory limit, so native memory was not measured. The load is light, and the replies' contents were not checked.
