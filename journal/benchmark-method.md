# How the benchmark measures

## Busy work in CPU time

A handler's `cpu_us` must cost the same in every mode. The uncached mode runs on saturated cores and the cached one does
not, so a method that depends on contention would bias their ratio.

A stand-alone program measured the thread CPU time that each method consumed for a request of 10 µs / 400 µs, on a shared
AMD EPYC virtual machine. "Contended" is four threads pinned to one core; ranges cover up to five runs.

| Method | Alone | Contended | Interpreter only |
|---|---|---|---|
| A loop count calibrated at start-up | 2.4 / 90 | 2.4 / 93 | 9.9 / 633 |
| Poll the monotonic clock | 10.5 / 400 | 10.5-14.9 / 327-398 | 10.5 / 401 |
| The same, counting at most 2 µs per interval | 10.6 / 413 | 10.9-14.0 / 447-536 | 10.5 / 413 |
| Poll the thread's CPU clock | 11.6 / 402 | 12.2-16.4 / 407-417 | 12.2 / 403 |
| **Poll the monotonic clock; read the CPU clock at the start and after a gap** (one run) | 10.5 / 402 | 11.7 / 406 | 10.4 / 401 |

The loop count was calibrated before the compiler had finished, and was four times too cheap afterwards. Capping
intervals was the first choice, on the guess that a long interval means that the thread was not running. That was wrong:
it overshot by up to 34%, presumably because the kernel charges interrupts and hypervisor time to the thread, and caps of
10 and 20 µs still overshot by 19%. The chosen method makes one system call per handler, inside the requested time.

## Parallel steps without threads

A virtual thread per branch would charge the interpreter's overhead to the modes that run the most handlers. The
interpreter starts all calls of a step with `callAsync` and then joins them. The public API cannot wait for the first of
several calls, so two sequential loops in one parallel step advance in rounds. That adds latency to such a step in every
mode, and changes no result.

## The generator

With 4,000-byte hits, six generator threads reached 120,000 requests per second at 36 µs of CPU each, while other jobs
took about 30% of their cores. The goal of 150,000 was not reached in that run. A second run put 64% of their time in the
kernel, and no Java method above 8% of the rest. Pipelining would save system calls on both sides, but a slow miss would
then delay the hits behind it, so each connection carries one request. Because a late generator inflates latency, the
report shows the send delay separately.

The same profile showed one G1 pause of 43 ms in eight seconds, more than the whole read p99 limit. The generator
therefore runs with ZGC. Replies are checked after the cluster has stopped, so the checker takes no CPU from the run.

## Partitions without privileges

Packet filters need root, and a proxy on every link would double the socket work. Dropping bytes or closing connections in
the process would be easy but wrong: a real partition is silent, and TCP delivers the old bytes afterwards, which is the
dangerous case for leases. A handler at the head of each pipeline therefore holds back bytes, connection attempts and
closes, and releases them on TCP's retransmission schedule. It is installed only in runs that have faults.

## The TTL comparison

The comparison is fair only if the TTL cache is as fast as it can be. Its hit is one concurrent map lookup and one clock
read, it shares decoded values and coalesces misses, and it pays for no
leases or dependency records. The live audit is off in `ttl` and `async`, because it would find their stale results and
stop caching.

It was first a branch in the runtime, and then a `ReadInterceptor` that nothing else used. It is now a map in the workload's handlers, as a team would
write it, and a decorator of the gateway. A decorator of the transport, as for `async`, would cost each hit a task on the event loop and a decode.

To check that the move did not slow the baseline, `hotel-reservation` ran in mode `ttl` on two server cores of a loaded machine. CPU per request in µs:

| Runs | Interceptor | In the handlers |
|---|--:|--:|
| Alternating, 1,600 requests/s; the JIT compilers saturated the cores | 1,126, 1,296, 1,540 | 2,444, 1,231, 1,061 |
| Alternating, 800 requests/s, first compiler tier only | 2,156, 2,060, 2,178 | 2,205, 2,136, 2,116 |
| The same, with fewer futures per miss | 2,298, 2,110, 2,159 | 2,423, 2,331, 2,305 |
| That version, with both clusters at once on the same cores, 360 requests/s each | 3,045, 3,512, 2,879 | 3,076, 3,322, 2,877 |

Handler runs per request are equal (7.1 at 800 requests/s). The third row suggests a loss of 5 to 10%. Only in the fourth do both versions
meet the same noise, and it shows none, though its cores were saturated. No quiet machine has repeated this.

## The goodput search

Plain bisection assumes that capacity is constant, but dozens of JVMs keep getting faster for minutes. The search
therefore probes the lowest failed rate again before accepting it as the bound. That was not enough: with TLS, the first
three probes failed on cold JVMs, and the search spent all 24 probes bisecting towards each of those outdated failures in
turn, stopping at 5,910 requests per second while still rising. A failed rate that later passes now discards all earlier
failures. The figures in `docs/performance.md` predate this change, which has only a unit test.

## `async` without a hook in the store

The store once had a `WriteOrder` interface whose only other implementation was the unsafe one. `AsyncInvalidation` now wraps
a replica's transport instead: it acknowledges each invalidation itself, and sends it after the write's reply. The baseline
differs in three small ways from the earlier one: a key is not saved, and its reads wait, during its own commit; an invalidation
also waits for other writes that had already arrived; and a new leader delays writes as in `strict`.
