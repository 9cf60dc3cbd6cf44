# The cost of leases

## Problem

Every link carried two `LEASE` frames and one `CLOCK` frame a second, used or not. At full size with no traffic, that kept 315 cores busy. The
targets are 0.5 such frames per request, which is 200,000 a second, and under 5% of the cores when idle.

## Changes

They were built together, so only the frame types separate their gains. Simulated, 102 processes, 500 links, 16,000 requests/s:

| Change | Before | After |
|---|--:|--:|
| A request carries the clock sample; a standalone one is sent every 2 s instead of every second | 0.02 `CLOCK` frames per request | under 0.005 |
| An idle manager suspends all its leases, from the top down | 1,192 frames/s without traffic | 92 |
| A link without dependents or hits ends its lease, and closes after a minute | matters at full size only; see [the mesh](mesh-cost.md) | |
| Healthy links are examined at 10 Hz, and only a link that may set the minimum triggers its recomputation | CPU not measured | |

At full size the result is 0.64 frames per request and none when idle. What remains is two renewals a second on 105,000 links that all have dependents.

## What went wrong

- Older samples cost each level more lease. With a drift bound of 5%, a chain of 15 never hit again (1 seed in 20,000). The interval now shrinks with the bound.
- Waiting for a renewal made reads of such a chain wait 250 ms at every lapse. A height whose renewals do not reach the next no longer waits.
- A suspended link's invalidations timed out at once, and each timeout scans all grants. A timeout is now at least 50 ms away.
- A small cluster that suspends would show a newcomer a miss after every 10 s pause, where the handler runs on the caller's thread and cannot
  wait. An entry service suspends only from 32 links.

## Not built

| Option | Estimate | Why not yet |
|---|---|---|
| An interval of 700 ms | 0.46 frames per request | It takes up to 200 ms from the time in which results can survive a failure, which is already short after a pause. |
| Renewals inside data frames | Little | Deadlines are a minimum over seven levels, so each can wait only about 50 ms for data, and most links carry a few calls a second. |
| One renewal per pair of hosts | None | 400 hosts have 160,000 pairs, more than there are leased links. |
| Relays that collect each grantor's limits and hand each holder one frame | 80,000 frames/s | Safe if a renewal names its link and frame count, but a new subsystem with its own failures. It is the candidate for 10,000 instances (2.35 frames per request). |
