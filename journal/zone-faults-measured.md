# A paused zone, measured before and after the zone changes

Three runs each of ca39dc0e (before) and b0a6d0ae (after) paused one of three zones for 30 s at 12,000 requests/s.
The later commit loses fewer checkout-seconds (median 3.5 against 12.5), but **neither commit meets any objective during or
after the pause**. The later commit is worse before the pause, in CPU per request, and in errors after the zone resumes.
No run had a violation.

Only the pause was measured. The plan was `zones/zone-faults.yaml` (pause, partition, slow zone and crash, where each fault
follows the previous one), but its six runs need about 52 minutes, which were not available.

## Method

```sh
bin/pulse bench benchmarks/workloads/pullwick-peak.yaml benchmarks/workloads/zones/zone-pause.yaml \
  --zones 3 --zone-round-trip 2ms --rate-factor 3 --json r.json
```

All processes and the load generator ran on one virtual machine with 32 AMD EPYC cores and 128 GiB. It ran nothing else, but its
host had other tenants. The commits alternated, the earlier one first, with no discarded run. Both workload files are identical
in the two commits. Zone 1 pauses from 110 s to 140 s, and the scored period is 100 s to 180 s.

## Results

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

## Limits

- 12,000 requests/s is a fixed rate, not 60% of a searched goodput. The later commit missed the read p99 objective before the
  pause in every run, and the error objective in two, so this rate is above its goodput on this machine. These runs therefore
  do not show whether it meets the objectives at 60%.
- The commits differ in deployment as well as code. The earlier one has three store replicas and a random balancer; the later one
  has ten more processes and the `home-zone` balancer. The runs do not attribute a difference to any one change.
- The earlier commit's send delay p99 is 2.6 to 3.0 s, so its latencies include time inside the generator, and the two commits'
  p99 values during and after the pause do not compare the servers alone.
- The first run of each commit waited longest for the host's CPUs, and is that commit's worst before the pause.
- The partition, the slow zone and the crash were not measured, and the causes of the regressions were not investigated here. [A later entry](zone-fault-timelines.md) traces them.
