# Paged reads

## Problem

A scan returned every row under a prefix. A listing failed at 8 MiB, cost as much as the table, and was invalidated by any write
under the prefix.

## What a page depends on

A full page depends on the keys from its start to its last row; any other page, on its whole range. Looking one row ahead would
avoid an empty last page, but an append would then invalidate the page before it. Across shards, each shard reads a whole page, so the
result depends on up to that many pages. Fetching again with a tighter bound would cost a second round trip on every miss.

The range is known only after the read, so a read waits for the earlier proposals in the whole requested range. That is at most one
commit. Only the range that was read blocks the save.

## Finding the ranges that cover a written key

| Option | Outcome |
|---|---|
| Look up each prefix length, as before | Cannot express a range |
| File each range under the common prefix of its bounds | Not built. Every range that spans a top-level boundary lands in one list |
| A sorted map of elementary segments | Not built. One scan of a table is copied into every page's segment |
| A treap with the latest end per subtree | Chosen: about 100 lines, and free while no range is cached |

A prefix is now just a range. The simulator has pages in both directions, and two mutants move a bound by one key.

## Measurements

Random pages of 50 rows over HTTP, all misses, one client. Two runs of at least 3,000 pages per cell. Four processes shared 3 cores
of a busy machine, so these are rough.

| Rows | Ascending p50 / p99, ms | Descending p50 / p99, ms | Write p50, ms |
|--:|---|---|---|
| 100,000 | 0.63 / 5.0, 0.56 / 3.1 | 0.57 / 1.3, 0.58 / 1.4 | 4.7, 2.6 |
| 10,000,000 | 0.90 / 4.2, 0.86 / 3.3 | 1.02 / 4.1, 1.06 / 3.9 | 2.5, 2.9 |

A hundred times the rows cost 0.3 to 0.5 ms more. I did not profile it; the skip list no longer fits the CPU caches, and a descending
step searches from its top.

## Large pages under overload

Pages of 10,000 rows were offered at 1,500/s, over ten times the capacity, beside 100 gets/s. Three causes were in the store:

- Gets waited behind the pages in one queue. A scan is now probed for 32 KiB, and continues in a second queue if it has more. Its limit would be a
  poor guide, because most scans without one are small.
- On a backlogged link, each page was evaluated once to learn its size, and again to be sent.
- The reads that waited for that link were reported to no entry service.

One run each, on 3 cores of a busy machine; the last 15 of 20 s:

| | Gets refused | Get p50 per 5 s, ms | Pages timed out |
|---|--:|---|--:|
| Before | 13% | 1,318, 139, 97 | 168 |
| After | 0 | 71, 53, 13 | 0 |

Admitted pages still took up to 4 s. The timely gets kept the delayed share of the [concurrency limit](overload.md) below its target, so the limit
stayed at 87. With 5 gets/s it fell to its minimum of 16, and pages took 240 to 510 ms, which is that concurrency divided by their throughput.
