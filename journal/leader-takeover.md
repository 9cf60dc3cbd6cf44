# The cost of a new leader's first second

## Problem

After a leader's crash in `failover-at-peak.yaml`, read p99 was 105 to 154 ms (limit 50) and the slowest write about 1 s. On busy hosts a successor needed
[3 to 9 s](brownout.md) for its keys. The figures below are from 8-core virtual machines with 2 s leases, a throw-away build with timestamps, and async-profiler. Each is one run.

In `leader-failover.yaml` with 390,000 keys, the sockets closed 40 ms after `SIGKILL`, the successor led at 110 ms and served reads from 180 ms. Writes then waited until
850 ms for the reclaims.

## Reclaims

| Leader's CPU time in the first 3 s, ms | Before | After | Change |
|---|--:|--:|---|
| Is the key blocked, or changed? | 245 | 28 | A hash filter before the tree of barriers, and 8,192 buckets before the history |
| Record the grant | 152 | 105 | Flat records and a fixed index in place of growing lists and a map |
| Create the results | 432 | 79 | 512 per tick, so the same work takes 15 s. It used to run at once, together with the delayed writes. |
| Collector threads | 366 | 44 | Both of the above |

| Build | Slowest write, ms | Read p99 over 10 s, ms | Slowest write beside 12 busy loops, ms |
|---|--:|--:|--:|
| Before | 836, 885 | 82, 124 | 1,647, 1,810 |
| That leader, and at most four batches per slice at a holder | 737 | 70 | 1,901 |
| No such limit, entries in slot order, and `-XX:PerMethodTrapLimit=0`; another machine | 557 | 49 | not run |

I expected the leader's gain to show in full. But this workload has only four holders, and each spent 2 µs per entry. Limiting their batches, to spare their reads, delayed a busy holder, so it was removed.

**Not built: a takeover without per-key work.** The successor would extend each old link at once, and send every write to all those holders, or to those whose Bloom filter matches. It needs new frames and
safety rules beside R17, which wire version 2 still requires. A leader now spends 0.4 µs per key.

## The compilers

The storefront with `--min-instances 1 --shards 3` had only 120,000 keys on the shard, and recovered more slowly still. In the 1.5 s after the crash, compiler threads rose from 13% to 50% of the
profiled CPU time, and the event loops got a third less than before. The first closed link deoptimizes every client of the shard at once.

Cells are read p99 over 10 s and the slowest write, in ms, at 2,000 requests/s. Machines differ, so compare within a column. The warm-up ran a private shard through four terms in each service instance; it is not in the product,
because it slows a cold start.

| Variant | Machine A | B | C |
|---|--:|--:|--:|
| None | 840, 1,663 | | 1,548, 1,745 |
| Both compilers at nice 19 from the start | | 324, 901 | |
| Warm-up | | 266, 1,090 | 1,130, 1,393 |
| Warm-up, no uncommon traps | | 360, 971 | |
| Warm-up, nice 19 from the start | still overloaded by its cold start | | |
| Warm-up, C2 at nice 19 after a minute | | | 406, 1,106 |
| Warm-up, both at nice 19 after a minute | | 70, 598 | |
| Warm-up, **both at nice 10 after a minute** | 79, 791 | | |

`CompilerThreads` implements the last row without the warm-up. That was not measured alone. Together with the trap limits, one gateway and 3,000 requests/s, two runs had 211 and 261 ms: from about 0.7 s after the crash,
all reads were slow for 0.4 s, for an unknown reason. A process whose traffic begins after its first minute on a saturated host compiles more slowly; that cost was not measured either. A nice value has effect only within one
scheduling group, so it does nothing for other containers.

## At 16,000 requests/s

On 32 cores, `bbd5570` met 14 of 16 objectives in each of three runs. It halved the slowest write after the crash, and left read p99 at 69 to 138 ms. After the pause, read p99 was 573 to 967 ms, where `b34532f` had 84 to 206. Within one second, p99 and the maximum
were nearly equal, as if all reads had passed one queue. The suspect is the gateways' admission queue, because stalls still lowered the limit in that commit. This is not confirmed: the simulation gave 116 ms for it.
After `8d42e6f`, the two runs with one gateway had 103 and 107 ms, and the limit stayed above the slots in use throughout the pause.
On 32 cores, `0b6aae3` then met [every objective](earlier-figures.md#failures-at-peak). It also has the trap limits and core sharing, and these were not measured apart.

**Wrong guess: blocked requests take the last slot before a timely answer can raise the limit.** Raising it from 80% of the slots on changed nothing in those two runs.

With the default lease, the one run of `bbd5570` failed 90,000 requests during the rolling restart, and was slow from 3 s before it. The generator was up to 3.7 s behind, and the virtual machine waited 650 s for its host's cores, against 3 to 6 s in undisturbed runs.

`pulse compare-faults` did not finish: its goodput search exhausted 32 GiB with 102 processes. A partial run of mode `off` at 500 requests/s failed 1.9% of the requests in the 10 s of a gateway's pause, and `strict`
at 4,000 requests/s 2.2%. Both are the requests sent before the health check failed, so they depend on its phase.
