# Where a request's CPU time goes

## The floor

The first estimate for `pullwick-peak` was 200 µs per request. Refined with this code's measured costs and counts, assuming warm
processor caches:

| Part | Basis | µs |
|---|---|--:|
| Handlers' own work | Replay through an ideal cache with early cutoff. The cluster reaches it: 1.9 to 2.0 runs per request | 93 |
| HTTP | One exchange | 15 |
| Links | About 2.5 unbatched round trips (estimated from 5 loop wake-ups per request) at 25 µs | 63 |
| Replicated log | 1,150 entries/s at 600 µs, spread over 20,000 requests/s | 35 |
| | | **206** |

## Measured

102 processes on 24 cores of a shared machine, one run each. The rows also differ in JVM options.

| Requests/s | CPU per request | Settings |
|--:|--:|---|
| 12,000 | 1,031 µs | G1, profiler attached, experiments cycling |
| 12,000 | 736 µs | G1, huge pages |
| 20,000 | 601 / 634 µs | G1, huge pages |
| 31,000 to 33,000 (saturated) | about 450 µs | ZGC |

So the target of 1.5 times the floor is missed: the cost is 2.2 times at saturation and 3 times at 20,000 requests/s.
async-profiler over all processes at 12,000 requests/s, 140 to 160 s after the start:

| Share | Part |
|--:|---|
| 29% | `send`, `epoll_pwait2` and `recv` for links and HTTP |
| 13% | Netty and the event loop |
| 11% | JIT compilers and collector |
| 10% | Raft, disk syncs and the store |
| 10% | Runtime: dispatch, cache lookups, virtual threads |
| 8% | Protocol and ticks |
| 8% | The handlers' configured work |
| 6% | Workload interpreter, codecs and call set-up |
| 5% | HTTP parsing, and the benchmark's once-a-second polling |

No Java method has more than 1.5%. One loop wake-up cost about 115 µs, where a whole round trip costs 25 µs in a microbenchmark.
The likely cause is that each of 102 JVMs runs briefly on processor caches that the others have overwritten; the machine has no
hardware counters to confirm it. Two observations agree: the cost per request falls as load batches the wake-ups, and
[pinning](handler-scheduling.md) helps. What remains is therefore the number of wake-ups, not any one method.

## The write tail

Write p99 was 60 to 120 ms even when read p99 was 8 ms, so no rate met the goodput limits. `off` at 200 writes/s also stalled for
30 to 130 ms every few seconds.

Wrong guess: all three replicas extend their log files at the same entry, and such a sync is slow. The period matched, but the
stalls remained with random preallocation sizes (132 and 118 ms) and on tmpfs (116 ms).
Their even spread up to about one heartbeat interval then pointed at a timer. MicroRaft
holds back entries while a request is outstanding, and sends nothing after the response to an empty one, so an entry proposed
during a leadership check waited for the next heartbeat.

With the fix (`7ea86ae`), the slowest write of that `off` run fell from 133 to 12 ms. On `pullwick-peak`,
commits above 50 ms fell from 0.08 to 0.12% to none of 12,803, and write p99 at 20,000 requests/s from 79 to
44 ms. The second run also had a smaller young generation, which made G1's total pause time longer. Those pauses (median 14 ms at
the gateways, 22 ms at the store) were the next cause of the tail.

## The goodput ratio

`strict` reached 7.5 times `off` and not 10. Its CPU per request is 8.8 times lower at goodput, and at saturation it delivers
44,900 requests/s, 14.7 times `off`'s figure, though with 2.3% refused. The gap is that `off` is held only to the error limit, while
`strict` stops at the 25 ms read p99 with a third of the cores idle. Young collections of 10 to 40 ms on a chain of seven processes
are the likeliest cause. Moving response bodies off the heap is the next experiment; it was not tried.

## Where it stands

With [core sharing](core-sharing.md), a request costs 311 µs at 52,000 requests/s and 260 to 266 µs at 72,000: 1.5 and 1.3 times the floor. Before it, at 50,000 and 375 µs, inner loops took 192 µs, gateways' main loops 54,
HTTP loops 45, the store 44, collectors 15 and compilers 9. In a profile of a smaller cluster, the kernel had 32%, this project's classes 14%, Netty 11% and the JDK's library 10%, with no Java method above 1.2%.

We suspected particular writes of setting the p99 at the failing step. The timeline does not support that. In three runs at 52,000 and 60,000, the five worst seconds of each had 1.79 to 1.88 handler runs per request, and
the three best 1.83 to 1.86. Their longest pauses did differ: 15 to 42 ms against 9 to 16. The worst were all at the higher rate. Removing pauses alone did not shorten the tail near saturation, and scheduling did, so both count.
Shenandoah with its later fixes has not been run together with core sharing on 24 cores; that is the next experiment.
