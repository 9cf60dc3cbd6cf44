# The final figures

Every run here is a part of `benchmarks/scripts/measure-speed.sh`, on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else. No run is omitted. Every reply was checked, with no violation.
The hosts had other tenants, so each run lists its steal time: the seconds for which all virtual CPUs together waited for the host's. The probes are in [final-figures/](final-figures), one file per build.
A commit names the product code; the script was that of this entry, apart from later corrections.

## The storefront

`WARMUP_S=110 PROBE_COUNT=4`, with the builds alternating.

| Pair | `2d9a8184`, requests/s | Steal, s | `fe6cd761`, requests/s | Steal, s | Ratio |
|---|--:|--:|--:|--:|--:|
| 1 | No probe passed | 3,579 | 3,764 | 2,465 | |
| 2 | 17,410 | 519 | 29,336 | 17 | 1.69 |
| 3 | 17,625 | 3 | 33,759; its last probe passed | 2 | 1.92 |
| Median | 17,410 | | 29,336 | | 1.69 |

In the first pair, the host withheld more than a quarter of the machine. The second pair's baseline lost 5%, but agrees with the third. [An earlier comparison](library-codec-goodput.md#result) had a ratio of 1.9 with two
probes per search, which gave the baseline less time to compile and only 14,754 to 15,486 requests/s. At its goodput, `fe6cd761` uses 17 of the 24 cores, and [the tail is pauses and waits for a core](library-codec-goodput.md#what-was-ruled-out).

## One run of each other part

The build was `b17cdce9`, and the order that of the table. Searches had four probes, after a warm-up of 80 s for the two small graphs, 110 s for padding and 130 s for PostgreSQL. A steal time covers all parts of its row.

| Build | Parts | Requests/s | Steal, s |
|---|---|---|--:|
| `2d9a8184` | `social-feed`; `hotel-reservation` | 8,753; 14,258 | 12 |
| `b17cdce9` | The same | 20,682; no probe passed | 135 |
| `2d9a8184`; `b17cdce9` | `padding`; `off` | No probe passed; 2,883 | 2,105 |
| `b17cdce9` | `padding`; `http-hits` | 50,520; not run, because nginx was not found | 3 |
| `b17cdce9` | `postgres-off`; `cached-page` | No step passed; 124 µs against 140 µs with padding | 10 |
| `b17cdce9` | `postgres` | 10,792; its last probe passed | 38 |

- **`hotel-reservation` found no rate.** It failed on latency at 22,073 and 20,422 requests/s, and then had 2.5% and 3.6% errors at 18,945 and 16,334. The steal time was not recorded by second, so this run cannot tell a busy host from a defect.
- Steal time may have lowered the rate of `off`, whose next step, 3,541 requests/s, had 0.48% errors. The ratio to the goodput is therefore between 8.3 and 10.2 by these steps, and perhaps lower.
- The uncached storefront on PostgreSQL failed 15% of the requests at its lowest step, 1,835 requests/s, with all cores busy. The ratio is thus above 5.8. Its steps should start lower.

## Zone faults

One search of the three zones' goodput (`99afa1ce`, `WARMUP_S=150`) failed at 13,403 requests/s with a read p99 of 25.7 ms, and then passed at 12,419, 13,004, 13,682 and 15,033, at 1,103 µs per request. Its last probe passed, so **15,033 is a lower bound,**
and the rate of the fault runs, 9,046 requests/s, may be less than 60% of the goodput. A first attempt at them ran nothing, because the script passed `--server-build`, which `pulse bench` refuses with faults.

The overlay is `zones/zone-faults-short.yaml`, and the build `45d88f91`. A pair is the read p99 in ms and the errors in percent. Bold values miss their limits: 2 lost checkout-seconds, 100 ms and 0.1%.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before any fault | **291**, **1.32** | 16, 0 | 20, 0 |
| Pause: lost checkout-seconds | 0.50 | 0.50 | 0.50 |
| Outage; return | 55, 0; 65, 0 | 25, 0; 34, 0 | 30, 0; 43, 0 |
| Slow zone: lost checkout-seconds | 1.27 | **2.96** | **3.80** |
| Outage; return | 65, 0; 70, 0 | 51, 0.02; 38, 0 | 55, 0; 81, 0 |
| Partition: lost checkout-seconds | 1.13 | 0.57 | 0.85 |
| Outage; return | **158**, **0.59**; 68, 0.08 | 51, 0; 59, 0 | 62, **0.31**; 67, 0.03 |
| Crash: lost checkout-seconds | 0 | 0.13 | 0.13 |
| Outage; restart | 26, 0; 26, 0 | 34, 0; 22, 0 | 36, 0; 27, 0 |
| Objectives met, of 22 | 18 | 21 | 20 |
| Lost checkout-seconds of the four faults in the report's `cost`, which covers every stream | 0.84, 2.89, 2.49, 0 | 0.54, 3.47, 1.08, 0.16 | 0.46, 4.46, 2.24, 0.16 |
| Replies | 2,193,711 | 2,462,897 | 2,419,886 |
| Steal, s | 111 | 2 | 13 |

After a pause or a crash, requests failed for one or two seconds, and for five in run 1's pause. A slow or cut-off zone raised the busy cores from 14 to about 22, and reads took up to 4.5 s for about 8 s. The generator's send delay then reached 1.1 to 1.8 s, which
[counted against the checkouts](critical-work-first.md#the-generators-send-delay). The crashed zone's restart ended 6 to 9 s after the traffic, so its complete return was not measured.

### The last build

Three more runs had `b0327949`, the same rate, and `--duration 270`, which shortens only the last window. The crashed zone's restart ended at 293 s.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before any fault | 75, 0 | 46, 0 | 69, 0 |
| Pause: lost checkout-seconds | 0.37 | 0.62 | 0.50 |
| Outage; return | 38, 0; 61, 0 | 42, 0; 83, 0 | 34, 0; 70, 0 |
| Slow zone: lost checkout-seconds | 1.13 | 1.13 | 0.85 |
| Outage; return | **119**, 0; 62, 0 | 44, 0; 39, 0 | 45, 0; 29, 0 |
| Partition: lost checkout-seconds | 1.28 | 0.99 | 1.13 |
| Outage; return | **111**, **4.70**; **105**, **0.78** | **105**, **1.61**; 82, **0.13** | **146**, **1.63**; 47, 0.10 |
| Crash: lost checkout-seconds | 0.27 | 0.27 | 0.40 |
| Outage; restart | 35, 0; 23, 0 | 31, 0; 25, 0 | 44, 0; 29, 0 |
| Objectives met, of 22 | 17 | 19 | 20 |
| Lost checkout-seconds in `cost` | 0.69, 1.74, 2.82, 0.32 | 0.92, 1.90, 2.24, 0.32 | 0.46, 1.40, 2.49, 0.56 |
| Replies | 1,755,160 | 1,857,832 | 1,837,990 |
| Steal, s | 47 | 2 | 2 |

The slow zone now stays within 2 lost checkout-seconds. Part of that gain is the harness's, whose generator now sends checkouts first. **The partition became worse:** 5 to 33% of the requests failed in each of its first 10 s, and every run missed the
outage's limits. The read p99 before any fault also rose, from 16 to 20 ms in the undisturbed runs to 46 to 69 ms. The two builds did not alternate, and neither change was traced.

## Instance churn

One run of `45d88f91` at 16,030 requests/s, with 5 s of steal time, had a read p99 of 1,278 ms, a write p99 of 295 ms, a slowest write of 795 ms, and 0.10% errors, around the gateway's kill. It met only the error limit.
With the default codec, that rate keeps 18 of the 24 cores busy. The misses were not traced.

## Targets

A link marks a figure that was not measured again here.

| Area | Target | Result | Outcome |
|---|---|---|---|
| Zones | Every limit of four faults, in three runs of three | Pause and crash in three runs, the slow zone in two, and the partition in none | Missed |
| Failed instances | Churn: write p99 100 ms, read p99 50 ms | 295 ms, 1,278 ms | Missed |
| | A write waits 0.5 s for a killed process | 795 ms | Missed |
| | 1.2 s for a silent one | [1,098 ms](exit-witness.md#measurements) on a small graph; [2,638 ms](short-leases.md#the-storefronts-fault-campaign) in the storefront's campaign | Missed |
| | `pullwick-faults.yaml` meets 16 objectives | [14, on 18 cores](short-leases.md#the-storefronts-fault-campaign) | Missed |
| | 0.5 lease frames per request at full size | [0.39 simulated; 0.95 on real machines](packets.md#leases-on-real-machines), before two fixes | Met only in simulation |
| Overload | 90% of the capacity succeeds | [At each of the three rates](one-limiter.md#real-processes) | Met |
| | Read p99 100 ms | [541, 80 and 102 ms](one-limiter.md#haproxy-on-cores-of-its-own) at 1.3, 2 and 4 times; up to 1.6 s through HAProxy | Missed |
| | Critical writes fail at most 0.1% | [None directly; 10.5% through HAProxy at 4 times](one-limiter.md#haproxy-on-cores-of-its-own) | Met without a proxy |
| | Errors end within 2 s | [None after 2 s](one-limiter.md#real-processes) on a small cluster | Met there |
| | A cold cluster serves 90% within 15 s | [12 to 28 s; 53 s with five JVMs per core](cold-start.md) | Missed |
| | The checker decides every reply | All in this entry, overloaded steps included | Met |
| Goodput | Storefront, 2 times | 1.69 | Missed |
| | Two gateways, 2 times | [2.1](library-codec-goodput.md#behind-two-gateways), against the baseline's only passing probe | Met by `27827fff` |
| | Padding, 1.5 times | 50,520 requests/s; the baseline's run had heavy steal | Not measured |
| | Padding, 250 µs per request | 362 µs | Missed |
| | `social-feed`, 1.5 times | 2.36 | Met in one pair |
| | `hotel-reservation`, 1.5 times | No rate; 1.43 times the baseline's goodput failed | Missed |
| | 12 times the rate of `off` | 10.2 at most | Missed |
| | A cached 50 KB value, 1.5 times the padded cost | 0.88 | Met in one pair |
| | HTTP hits on eight cores, 1.5 times nginx | | Not measured |
| gRPC | The chain, 3 times plain gRPC | [3.5 to 4.1](grpc.md#the-chain-on-six-exclusive-cores) on six exclusive cores; 1.5 to 2.1 on four shared ones | Met in one pair |
| | A miss, 1.3 times a plain call | [Half for 100 bytes; 1.2 to 2 for 1 MiB](../docs/guides/grpc.md) | Missed for 1 MiB |
| | The example's check, and the interoperability cases | [No stale read; 21 of 21](grpc.md#what-the-tests-found) | Met |
| PostgreSQL | The storefront, 5 times | Above 5.8 | Met in one pair |
| | The chain of three JPA services, 3 times | [1.87](earlier-figures.md#spring-boot) | Missed |
| | One JPA service, 1.3 times | [0.78](earlier-figures.md#spring-boot) | Missed |
| | Writes only, 0.8 times | [0.47](earlier-figures.md#spring-boot) | Missed |
