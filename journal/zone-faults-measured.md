# Zone faults on the storefront, measured before and after the zone changes

Two comparisons ran the storefront in three zones on 32 cores. **No run met all its objectives**, and no checked reply was stale.
The first paused one zone. [The second](#four-faults-in-one-run) injected four faults, and shows no gain of 410ef6dd over 17a16431.

## One paused zone

Three runs each of ca39dc0e (before) and b0a6d0ae (after) paused one of three zones for 30 s at 12,000 requests/s.
The later commit loses fewer checkout-seconds (median 3.5 against 12.5), but **neither commit meets any objective during or
after the pause**. The later commit is worse before the pause, in CPU per request, and in errors after the zone resumes.
No run had a violation.

Only the pause was measured. The plan was `zones/zone-faults.yaml` (pause, partition, slow zone and crash, where each fault
follows the previous one), but its six runs need about 52 minutes, which were not available.

### Method

```sh
bin/pulse bench benchmarks/workloads/pullwick-peak.yaml benchmarks/workloads/zones/zone-pause.yaml \
  --zones 3 --zone-round-trip 2ms --rate-factor 3 --json r.json
```

All processes and the load generator ran on one virtual machine with 32 AMD EPYC cores and 128 GiB. It ran nothing else, but its
host had other tenants. The commits alternated, the earlier one first, with no discarded run. Both workload files are identical
in the two commits. Zone 1 pauses from 110 s to 140 s, and the scored period is 100 s to 180 s.

### Results

Each cell lists runs 1, 2 and 3.

| Window (s) | Objective | Limit | ca39dc0e | b0a6d0ae |
|---|---|---|---|---|
| 100-109, before the pause | Read p99 (ms) | 100 | 412, 51, 42 | 150, 120, 146 |
| 100-109 | Errors (%) | 0.1 | 0, 0, 0 | 22.69, 0.23, 0 |
| 110-130, start of the pause | Lost checkout-seconds | 2 | 12.52, 11.75, 12.52 | 5.05, 3.01, 3.50 |
| 120-140, rest of the pause | Read p99 (ms) | 100 | 2,523, 1,606, 1,802 | 237, 121, 125 |
| 120-140 | Errors (%) | 0.1 | 21.66, 18.79, 17.88 | 13.18, 4.71, 7.48 |
| 140-180, after the pause | Read p99 (ms) | 100 | 4,489, 4,145, 4,555 | 516, 453, 309 |
| 140-180 | Errors (%) | 0.1 | 1.05, 0.97, 2.07 | 11.70, 2.27, 4.43 |

| Figure | ca39dc0e | b0a6d0ae |
|---|---|---|
| Objectives met, of 7 | 1, 2, 2 | 0, 0, 1 |
| Exit status; violations | 0; 0 in every run | 0; 0 in every run |
| Replies received, all of them checked | 1,344,082; 1,419,079; 1,462,714 | 1,114,309; 1,298,797; 1,373,987 |
| Processes | 152 | 162 |
| Errors, scored period (%) | 11.6, 12.2, 12.0 | 19.4, 9.9, 11.0 |
| Refused requests, scored period | 92,585; 90,147; 84,015 | 181,707; 91,345; 102,227 |
| Timeouts, scored period | 18,606; 27,611; 31,336 | 4,710; 4,100; 4,090 |
| Unknown outcomes, scored period | 81, 151, 38 | 3, 9, 1 |
| Errors in the worst second of 110-125 s (%) | 65.3, 66.7, 66.6 | 83.6, 82.7, 86.7 |
| CPU per request, scored period (µs) | 1,619, 1,592, 1,566 | 1,971, 1,699, 1,714 |
| CPU per request, mean of the seconds 100-109 (µs) | 1,626, 1,578, 1,520 | 2,346, 1,770, 1,726 |
| Cross-zone bytes, scored period (%) | 55.3, 53.7, 55.6 | 5.4, 5.3, 6.3 |
| Cross-zone bytes, mean of the seconds 100-109 (%) | 61.2, 63.1, 63.1 | 0.05, 0.03, 0.04 |
| Generator's send delay p99 (ms) | 2,884, 2,621, 3,015 | 18, 25, 5 |
| Time that the virtual CPUs waited for the host (s) | 91, 15, 31 | 92, 16, 8 |

### Limits

- 12,000 requests/s is a fixed rate, not 60% of a searched goodput. The later commit missed the read p99 objective before the
  pause in every run, and the error objective in two, so this rate is above its goodput on this machine. These runs therefore
  do not show whether it meets the objectives at 60%.
- The commits differ in deployment as well as code. The earlier one has three store replicas and a random balancer; the later one
  has ten more processes and the `home-zone` balancer. The runs do not attribute a difference to any one change.
- The earlier commit's send delay p99 is 2.6 to 3.0 s, so its latencies include time inside the generator, and the two commits'
  p99 values during and after the pause do not compare the servers alone.
- The first run of each commit waited longest for the host's CPUs, and is that commit's worst before the pause.
- The partition, the slow zone and the crash were not measured, and the causes of the regressions were not investigated here. [A later entry](zone-fault-timelines.md) traces them.

## Four faults in one run

17a16431 and 410ef6dd alternated on the same kind of machine, three runs each with none discarded, at 13,200 requests/s with 162 processes.
410ef6dd met 4, 5 and 14 of 22 objectives. 17a16431 met 8 in its third run; **its first two exceeded the comparison's time limit of 420 s and left no report**, so their replies are unchecked.
410ef6dd failed fewer requests in each run, but lost more checkout-seconds in the crash, and its generator's send delay was far higher. [A later entry](critical-work-first.md#the-generators-send-delay) examines both.

Each checkout ran `bin/build-cli`, and then these commands. The overlay shortens `zones/zone-faults-short.yaml` and keeps its limits.

```sh
d=$(mktemp -d)
limits='max_error_share: 0.001, read_p99_ms: 100'
{
  printf '%s\n' 'name: zone-faults-245' 'duration_s: 245' 'warmup_s: 120' 'faults:' \
    '  - {at_s: 130, duration_s: 15, action: pause, target: {type: zone, index: 0}}' \
    '  - {at_s: 160, duration_s: 15, action: delay, delay_ms: 300, jitter_ms: 100, target: {type: zone, index: 1}}' \
    '  - {at_s: 190, duration_s: 15, action: partition, target: {type: zone, index: 2}}' \
    '  - {at_s: 220, duration_s: 15, action: crash, target: {type: zone, index: 0}}' \
    'objectives:' "  - {stream: storefront, window_s: [120, 129], $limits}"
  for t in 130 160 190 220; do
    echo "  - {stream: storefront, window_s: [$t, $((t + 20))], max_lost_checkout_seconds: 2}"
    echo "  - {stream: storefront, window_s: [$((t + 10)), $((t + 15))], $limits}"
    echo "  - {stream: storefront, window_s: [$((t + 15)), $((t == 220 ? 245 : t + 29))], $limits}"
  done
} >$d/faults.yaml
bin/pulse bench benchmarks/workloads/pullwick-peak.yaml $d/faults.yaml \
  --zones 3 --zone-round-trip 2ms --rate-factor 3.3 --json $d/r.json &>$d/log
```

Bold values meet their limits: 2 lost checkout-seconds, a read p99 of 100 ms and 0.1% errors. A pair is the read p99 in ms and the errors in percent.

| Window (s) | 17a16431, run 3 | 410ef6dd, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 120-129, before any fault | **39**, **0** | 436, 4.04 | 130, **0** | **26**, **0** |
| 130-150, pause: lost checkout-seconds | **1.36** | **0.82** | 3.55 | **0.18** |
| 140-145, outage | 125, 0.16 | 203, **0** | 999, 2.24 | **45**, **0** |
| 145-159, return | 2,056, 6.72 | 436, 3.18 | 289, 1.96 | **88**, **0** |
| 160-180, slow zone: lost checkout-seconds | 5.68 | 7.16 | 6.53 | **1.26** |
| 170-175, outage | 250, 38.25 | 2,458, 22.94 | 1,769, 14.17 | 1,090, 1.16 |
| 175-189, return | 121, 10.62 | 262, 4.15 | 311, 5.26 | 100.4, **0** |
| 190-210, partition: lost checkout-seconds | 4.85 | 4.59 | 4.85 | **1.46** |
| 200-205, outage | 257, 18.45 | 1,991, 32.99 | 741, 7.30 | 150, 1.22 |
| 205-219, return | 319, 5.07 | 315, 10.51 | 124, 0.13 | **67**, **0** |
| 220-240, crash: lost checkout-seconds | **1.11** | 3.94 | 4.04 | 3.84 |
| 230-235, outage | **52**, **0** | 541, 1.20 | **57**, **0.02** | 537, 1.15 |
| 235-245, restart | **81**, **0** | **64**, **0** | **42**, **0** | **46**, **0** |

| Figure | 17a16431, run 3 | 410ef6dd, run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|
| Replies received, all checked, with no violation | 2,119,903 | 2,086,116 | 2,263,330 | 2,545,158 |
| Refused requests, 120-245 s | 319,435 | 158,508 | 90,086 | 30,857 |
| Timeouts | 10,514 | 6,633 | 10,943 | 6,195 |
| Disconnected; unknown outcomes | 1,708; 302 | 1,759; 72 | 1,594; 190 | 1,384; 258 |
| Lost checkout-seconds in the report's `cost` of the partition | 6.21 | 7.54 | 6.14 | 2.68 |
| The same for the crash | 1.88 | 5.44 | 5.23 | 5.44 |
| CPU per request, 120-245 s (µs) | 1,772 | 1,637 | 1,527 | 1,386 |
| CPU per request, 120-129 s (µs) | 1,418 | 1,761 | 1,597 | 1,320 |
| Busy server cores of 24, 120-129 s | 18.9 | 22.5 | 21.3 | 17.6 |
| Generator's send delay p99 (ms) | 32 | 2,753 | 2,753 | 2,359 |
| Wall time (s) | 384 | 418 | 396 | 388 |
| Time that the virtual CPUs waited for the host (s) | 2 | 4 | 7 | 2 |

In the two runs that timed out, the virtual CPUs waited 127 s and 8 s.

- The rate is 60% of an assumed goodput of 22,000 requests/s, which was not searched. Before any fault, the servers used 17.6 to 22.5 cores, and two zones have 16. Two runs of 410ef6dd
  already missed an objective then. The rate is therefore probably well above 60% of the goodput, and these runs do not show whether the objectives hold at 60%.
- The latencies of 410ef6dd include the generator's send delay.
- Faults start 30 s apart, so each finds the effects of the previous one. The traffic ends at 245 s, and the crashed zone's restart ended at 280 to 284 s, so its return to traffic was not measured.
- One complete run of 17a16431, and the spread of the other commit's runs, allow no ranking.
