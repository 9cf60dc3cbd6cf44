# What the correctness fixes cost

Each `bugs/*.md` names its own cost. This file has the totals, against b98583b.

## Storefront at peak

`pulse bench pullwick-peak.yaml --duration 150` on an otherwise idle 32-core AMD EPYC machine, three alternating runs of each commit at 4,012 requests/s.
Every run had no error and no violation, saved 96.6% of the calls, and met its four objectives.

| Figure | b98583b | da6c4cf |
|---|--:|--:|
| Server CPU per request, each run | 1,303, 1,316, 1,220 µs | 1,413, 1,396, 1,489 µs |
| Read p50 and p99, medians | 0.76 and 5.86 ms | 0.85 and 6.62 ms |
| Write p50 and p99, medians | 2.91 and 8.38 ms | 3.20 and 9.15 ms |

The median CPU time rose by 8%. It was not attributed to single fixes.

## Storefront goodput

`PULSE_JAVA_OPTIONS='-Xms4g -XX:+AlwaysPreTouch' pulse bench pullwick-{peak,steps}.yaml --duration 191` on the same kind of machine, three alternating runs of each
commit, with steps of 30,000, 36,000, 44,000, 52,000 and 60,000 requests/s. Each run's 6.1 million replies had no violation, and every step's error share rounded to 0.00%.
The first pair lost CPU time to other tenants.

| Figure | b98583b | e4e1c12 |
|---|--:|--:|
| Highest step within the latency limits | 36,000, 52,000, 52,000 | 44,000, 36,000, 52,000 |
| CPU per request at 44,000, µs | 386, 376, 367 | 401, 404, 378 |
| Read p50 at 36,000, ms | 1.8, 1.8, 1.5 | 3.0, 3.0, 2.5 |
| Read p99 at 44,000, ms (limit 25) | 27.3, 19.5, 18.2 | 24.7, 25.7, 19.1 |
| Read p99 at 52,000, ms | 28.2, 24.3, 20.7 | 336, 28.0, 23.4 |

The median fell by one step, and the ranges are equal. CPU time rose by 7%.

## Storefront under faults

One run of `pullwick-peak.yaml` with `pullwick-faults.yaml` at 723a4f3, on a machine that other work shared: none of 1,508,432 replies was stale, and 15 of 16
objectives were met. The longest write took 3,998 ms against a limit of 3,500 (4,850 ms in one run of b98583b). A gateway's pause failed 798 requests, and dropping every cache 9,965.

## Hits

`bugs/spring-safe-code-misses.md` and `bugs/spring-library-objects.md` compare ordinary Spring methods.
