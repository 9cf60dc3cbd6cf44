# Early cutoff

Most stock writes change nothing above the stock service. An ideal replay predicted 17% fewer handler runs if such results
survived. R14 became the default only after Spin and 100,000 simulator seeds had found no stale read.

`pullwick-peak.yaml --rate-factor 4 --duration 105 --warmup 85`, 24 server cores, three alternating runs of `917c847` (without) and
`e76b868` (with). The servers used only the C1 compiler, so that such short runs would not measure C2. The host was contended in
the first two pairs, so only the last pair's latencies mean much.

| | Without | With |
|---|--:|--:|
| Handler runs per request, re-runs included | 2.71, 2.69, 2.66 | 2.19, 2.18, 2.18 |
| Server CPU per request, µs | 1,120, 1,127, 1,209 | 1,068, 1,094, 1,122 |
| Read p50, ms | 23.7, 14.7, 4.6 | 4.8, 1.6, 1.3 |
| Write p50, ms | 47.1, 32.0, 11.7 | 19.2, 6.9, 5.8 |

Handler runs fell by 19%, as predicted. CPU fell by only 3 to 7%, because handlers are a small part of it. The fear that re-runs
inside the barrier would slow writes was wrong: a probe that stops two levels up is shorter than an invalidation that climbs seven.

Re-running is a loss where outputs nearly always change: each recorded page view would re-run a 300 µs recommender for nothing.
Each endpoint therefore has a credit that re-runs spend and survivors earn. That policy was not measured alone.

Not built: re-running results with several dependencies. Two concurrent writes could each leave the output unchanged and change it
together, so a survivor would have to be checked against every combination.
