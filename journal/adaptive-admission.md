# Not saving what is never reused

## Problem

On `no-reuse`, every result is saved at four levels and evicted unused. That cost 28% more CPU than `off`; the goal is 10%.

## Options

| Option | Outcome |
|---|---|
| Never save an entry service's own results (`efe7d6c`) | No change on `pullwick-peak`: 11.2 / 11.1 / 10.7 cores against 10.8 / 11.1 / 9.2. It would not help the lower levels. |
| Save every 16th miss of an endpoint without hits | Not built: a popular key in such an endpoint would miss 16 times on average after each write. |
| **Save a key of such an endpoint at its second miss** (`f3a3e63`) | Chosen. It costs 256 KiB per affected endpoint, and a wrong verdict costs one miss per key. |

A result that will be saved needs saved dependencies, so the filter is consulted only where no caller asks for a save: at the entry
service, under a write handler, and under a handler that is already unsaved.

`bin/pulse bench workloads/no-reuse.yaml --server-cores 7`, G1, on a quiet 8-core machine:

| | CPU per request | Read p99 |
|---|--:|--:|
| `strict`, saving everything | 1,154 µs | 28 ms |
| `strict` with the filter, two runs | 893 / 938 µs | 8 / 10 ms |
| `off` | 901 µs | 8 ms |

On 4 cores, the throughput of `strict` under overload rose from about 4,000 to about 6,000 requests/s.

"A wrong verdict costs one miss per key" was false for long reuse distances. A sweep over 600,000 users overwrote each fingerprint
before its key came back, and ran four handlers per request for five passes although everything fitted in the budgets. A second table
now remembers one key in 32, which reaches about four million keys back, and its repeats count as reuse.

Not covered: a key that repeats but is always invalidated before its next read is still saved.
