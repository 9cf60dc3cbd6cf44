# Reads that wait for a run that cannot be saved

## Problem

A `diamond-race` write includes a read of 25 ms, yet its p99 was 94 to 99 ms. A read that arrives during an identical run waits for it (R11). While the key is being written that run is
never saved, so the read needs a second one. This repeats at the caller and the callee of every level.

## Options

Medians of each second's write p99, on 24 quiet cores:

| Option | Write p99, ms | Socket writes per request |
|---|--:|--:|
| Unchanged | 86 | 7.0 |
| Log entries 0.5 ms apart, the first guess | 87 | 6.9 |
| No write batching | 98 | 6.9 |
| **After a run that raced a write, start the next after 5 ms instead of 50** (`358595e`, another run) | 77 | 7.2 |

A short delay for every key was not tried: it would run each slow miss several times. The delay still doubles with each concurrent run, and an error restores the long one, so overload adds no runs.
