# The cost of a log entry

## Problem

An entry costs three syncs and four messages whatever its size. On the test machine a bare 300-byte write with
`fdatasync` takes about 100 µs of CPU back to back, and 240 to 310 µs with 2 ms pauses. The floor for three replicas is thus
about 300 µs in a closed loop and 750 µs when paced, before any networking.

## Options

CPU per 256-byte entry in µs, for three replicas in one JVM; three alternating runs on a shared, noisy machine. The
closed loop is `CommitBenchmark` (whole process). The paced figures come from a throw-away driver at about 450 entries/s
and count only replica threads. Each row changes one thing; commit `df43767` has the switches.

| Variant | Closed loop | Paced | Outcome |
|---|---|---|---|
| As shipped | 607 / 611 / 766 | 1,438 / 1,247 / 944 | |
| No zeros written ahead of the log | 717 / 787 / 1,104 | | Preallocation stays; it also cuts p50 by 22 to 31% |
| Announce each commit to followers at once | 624 / 606 / 1,048 | 1,529 / 1,939 / 1,395 | Announcements stay suppressed |
| Leader syncs on its event loop | 535 / 522 / 645 | | Rejected: reads and leases would wait for the disk |
| Leader delays its sync by 10 ms | 500 / 509 / 537 | 1,033 / 1,221 / 848 | Rejected: a commit waits for the slower follower; paced p99 rose from 2.4-2.8 to 3.3-4.2 ms |
| `O_DIRECT` with `O_DSYNC` | 535 / 745 / 870 | 905 / 1,155 / 893 | Rejected: mixed results, and not every file system has it. Worth repeating on a quiet machine |

Wrong guess: suppressing commit announcements was expected to show in the closed loop. There the announcement shares a
socket write with the next entry, so only paced traffic gains. The closed loop understates real costs by about half.

No variant changes the order of magnitude. Batching does: with 256 entries per sync an entry costs 9 to 18 µs, and a
64 KiB entry costs only about twice a 256-byte one. The number of syncs per second is the figure to control.

## Snapshots

With a 512 MiB state and all replicas on one disk, the slowest commit while snapshots were written took 8 to 19 ms. While
an empty replica caught up it took 59 / 234 / 211 ms, because the download was synced once at its end. Syncing each
1 MiB chunk gave 10 / 8 / 55 ms, and the catch-up took 3.0 to 3.4 s instead of 3.2 to 4.9 s.
