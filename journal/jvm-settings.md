# JVM settings for 100 processes on one machine

## Problem

The first run of `pullwick-peak.yaml` (102 processes, 24 shared cores, G1) used 637 CPU-seconds before its first request. By second
100 the compilers had used 706 s, the median pause was 11 ms and the read p99 was 55 ms, against a limit of 25 ms.

## Method

Consecutive whole-cluster runs on 8-core virtual machines could not rank most options: the same settings used 317 s of compiler
CPU on one machine and 492 s on another. The gateway instances receive equal traffic, so the comparison moved inside one run:
17 gateways, each with one option changed, at 95 requests/s each. CPU time is per thread from `/proc`, pauses are from
`-Xlog:safepoint`, and the window is seconds 150 to 240. Two gateways with equal options differed in application CPU by 1% in
run 1 and 5% in run 2, which was overloaded. Each row is one process in one run, so smaller differences mean nothing.

## Ahead-of-time cache

JDK 25's cache halves the start-up CPU of a grocery process (3.4 s to 1.8 s) and takes about 14 s to create. It also stores the
training run's method profiles. We expected those to shorten the warm-up and committed them (`f0dd1f9`). That was wrong:

| Run 1 | Start-up CPU, s | Compiler CPU, whole run, s | Application CPU in the window, s |
|---|--:|--:|--:|
| Cache with profiles (two gateways) | 4.0, 3.6 | 7.1, 6.8 | 5.82, 5.85 |
| Cache, profiles ignored | 3.0 | 9.3 | 4.31 |
| No cache | 5.7 | 10.3 | 3.92 |

With profiles, an idle process spent 1.7 s in C2, and a warm one was 35% slower. We did not find out why. Without them
(`cc12964`) the cache costs nothing measurable when warm: 4.06 and 4.25 s against 3.89 and 4.02 s in run 2. The cache also
omits adapters, some of which JDK 25.0.3 failed to link. Only workload clusters use it: 11 processes do not repay its creation.

## Compiler

| Option | Run | Compiler CPU, whole run, s | Application CPU, s: warm-up | Window |
|---|--:|--:|--:|--:|
| Default | 1 | 7.1, 6.8 | 11.8, 12.0 | 5.82, 5.85 |
| C1 only | 1 | 0.8 | 12.3 | 7.54 |
| C2 only | 1 | 6.1 | 16.9 | 5.35 |
| C2 thresholds x 5 | 1 | 5.4 | 13.5 | 8.15 |
| Less inlining (depth 5, 100 bytecodes, 1,000 bytes) | 1 | 4.7 | 12.0 | 6.25 |
| Default | 2 | 12.2, 12.0 | 9.2, 9.3 | 4.25, 4.06 |
| All thresholds x 0.5 | 2 | 12.7 | 8.7 | 3.84 |
| All thresholds x 0.25 | 2 | 15.6 | 8.3 | 3.79 |
| All thresholds x 0.1 | 2 | 14.8 | 7.6 | 3.81 |
| **Less inlining and thresholds x 0.25** | 2 | **7.8** | **7.8** | **3.87** |

Compiling later, the first guess, gave the slowest code. Compiling earlier in smaller units is best on both counts. It costs a
warm gateway under `wrk` 5 to 10% of its throughput, so it applies only where processes outnumber cores. A demo process runs for 15 s
and uses C1 only: on two shared cores its median read fell from 44 to 33 ms uncached, and from 8.9 to 4.4 ms cached.

## Collector

| Run 1 | Collector CPU, s | Pauses | Median, ms | Maximum | Sum | Memory, MiB |
|---|--:|--:|--:|--:|--:|--:|
| G1, 2 threads (two gateways) | 0.45, 0.46 | 23, 24 | 9.9, 9.3 | 33, 37 | 288, 290 | 221, 210 |
| G1, 1 thread | 0.47 | 19 | 17.0 | 39 | 308 | 224 |
| G1, tenuring threshold 1 | 0.45 | 23 | 8.2 | 32 | 230 | 216 |
| G1, 4 MiB young generation | 0.55 | 37 | 7.7 | 27 | 360 | 224 |
| Serial, 8 MiB young, threshold 1 | 0.31 | 16 | 22.6 | 46 | 365 | 230 |
| Serial, 2 MiB young, threshold 1 | 0.41 | 65 | 6.8 | 18 | 488 | 231 |
| Shenandoah | 2.33 | 5 | 0.2 | 1 | 1 | 354 |
| ZGC | 0.40 | 1 | 0.0 | 0 | 0 | 302 |

ZGC appeared to cost nothing but memory, so it became the default, with a minor collection every 10 s to bound that memory
(`c6fc9ff`). Whole clusters contradicted this, in one run each on 6 or 7 cores:

| ZGC / G1 | Cores used | CPU per request, µs | Read p99, ms |
|---|--:|--:|--:|
| `pullwick-peak.yaml`, 2,000 requests/s | 4.4 / 3.7 | 2,182 / 1,866 | 88 / 40 |
| `hot-item.yaml` | 5.0 / 4.8 | 413 / 384 | 614 / 363 |
| `dependency-overflow.yaml` | 1.9 / 1.8 | 275 / 261 | 7.6 / 14.5 |

A lightly loaded gateway had hardly collected within the window, and a comparison inside one run cannot show what a process costs
its neighbours. On the first workload ZGC used three times G1's collector CPU. At 30,000 requests/s with too few cores it stalled
allocations for up to 190 ms, and under `wrk` it cost 4 to 11% of the throughput. G1 is the default again (`6e047fc`). ZGC is the
better choice only with idle cores.

A third run tuned G1 on seven gateways, over 60 s:

| Option | Collector CPU, s | Median pause, ms | Sum, ms |
|---|--:|--:|--:|
| 2 threads, 32 MiB initial heap | 0.79 | 10.4 | 455 |
| Tenuring threshold 1 | 0.67 | 12.0 | 408 |
| Tenuring threshold 0 | 0.64 | 9.3 | 456 |
| 4 threads | 0.78 | 10.0 | 352 |
| Threshold 1, 4 threads, 5 ms pause goal | 0.66 | 7.6 | 329 |
| Threshold 1, 256 MiB initial heap, pre-touched | 0.22 | 5.2 | 142 |

The first access to a page takes 3 to 22 µs on these virtual machines, and promotion makes that access inside a pause. The last row
does not separate the heap size from the pre-touch. It used `-XX:+AlwaysPreTouch`, which would also touch each later expansion
inside a pause, so a process zeroes one large array at start-up instead. That replacement was checked only for its resident memory.
The defaults are threshold 1, up to 4 threads and the larger heap. Pauses of 30 ms remain.

## Sessions

The launcher first detached each process with `setsid`. With `sched_autogroup_enabled`, Linux then schedules each process as one
group, so its compiler and its event loop share one allocation of CPU time. Whole clusters on 7 nearly saturated cores:

| Read p50 / p99, ms | 1,400 requests/s | 1,000 requests/s |
|---|--:|--:|
| A session per process | 326 / 2,179 | 29 / 725 |
| One session (`99e561f`) | 31 / 623 | 6.3 / 127 |
| One session, C2 threads at nice 10 | | 7.5 / 161 |

These are single, consecutive runs, so only the direction is credible.

## No measurable gain

Transparent huge pages saved 9% of application CPU in run 1 and nothing in run 2, for about 25 MiB more per process. Netty's
`epollWaitThreshold=0`, its use of `Unsafe` and its pooled allocator each saved 5 to 6%, which is the noise of run 2.
Compact object headers and the two compiler threads were set from the start and not measured alone.

## Huge pages, and the collectors again

`pullwick-peak` on 24 cores of a quiet machine, stepped to 24,000, 34,000 and 44,000 requests/s within 110 s, so the compilers were still
busy. Each cell is the read p99 in ms over the last 5 s of a step, for two runs (`730156b`, `45e8c32`). The host delayed the virtual
cores most in the first row, by 158 and 209 s in all against 10 to 107 s, which overstates the gain of the second.

| Options | 24,000 | 34,000 | 44,000 | Cores at 24,000 | Pause median / maximum, ms |
|---|---|---|---|---|---|
| G1 | 26, 18 | 39, 65 | 106, 59 | 17.0, 16.8 | 9.5 / 61 |
| **G1, huge pages, `epollWaitThreshold=0`** | 7.8, 7.1 | 10, 9.7 | 371, 21 | 15.0, 13.4 | 7.5 / 51 |
| ZGC | 47, 13 | 116, 19 | 112, 332 | 18.6, 18.0 | 0.04 / 18 |
| Generational Shenandoah, huge pages | 277, 274 | 434, 524 | 537, 537 | 19.1, 18.5 | 0.3 / 31 |

The two options of the second row were not measured apart. We concluded, [wrongly](collector-pauses.md), that pauses are not what sets the p99: removing them made it worse, because the
concurrent collectors take cores. No run used more than 20.3 of the 24 cores, even while it refused a third of its requests, and on
a shared machine the loops waited for a core about as long as they ran while a quarter of the cores were idle. Run-queue delay is the
next suspect; a short scheduler slice for the loops (`sched_setattr`) is untried.

Letting the young generation shrink to 8 MiB with a 5 ms goal shortened the median pause from 6.7 to 6.2 ms behind two gateways, raised the
total by a third, and did not change the p99. It was not kept. A gateway promotes 3 KB per request, mostly bodies.

## Immediate promotion

Near its goodput, a gateway spent 3% of the time in young collections, and the read p99 was the limit that failed first. Six gateways had equal traffic in one cluster (the storefront merged by depth,
4,000 requests/s on five cores), for about 100 s. Each figure is one process:

| Tenuring threshold | Pauses | Mean pause, ms | Their sum, ms | Growth of the heap, MiB |
|---|--:|--:|--:|--:|
| 1 | 40, 40, 41 | 5.6, 6.1, 5.8 | 224, 244, 238 | 114, 111, 113 |
| **0** | 36, 36, 34 | 4.9, 5.3, 4.5 | 176, 191, 153 | 131, 133, 98 |

The last gateway probably collected its old generation meanwhile. Requests in flight now become old garbage, which is at most the survivor space, 6 MB, per collection more than before. The effect on goodput was not measured.

Other options, with one gateway each in an earlier run of that cluster at 3,200 requests/s:

| Option | Compilers, s | Application CPU, samples | Mean pause, ms |
|---|--:|--:|--:|
| None | 17.7 | 2,182 | 6.6 |
| No unrolling, peeling, unswitching or vectorizing of loops | 16.7 | 2,175 | 6.9 |
| Tenuring threshold 0 | 17.1 | 2,214 | 5.5 |
| That, with one collector thread | 17.5 | 2,128 | 9.5 |
| The JVM's default inlining | 33.3 | 2,279 | 6.6 |
| Branch profiles | 15.9 | 2,115 | 6.1 |

So no option shortens the warm-up by much. In the first 30 s of traffic of a cold storefront on ten cores, the compilers took 68% of the CPU time, and then 44%, 31% and 12% in each further 30 s. C2 is five
sixths of that. [A lower priority from the start](leader-takeover.md) had prolonged the overload. The start-up cache holds no compiled code, so it does not help here either.

## The start-up cache of `pulse run`

The training run now belongs to the product, and `AotCacheTest` starts a JVM that must load the cache. `pulse run` uses a cache but never creates one: that takes longer than a start, and a container would pay it every time.
The container image has no cache.
