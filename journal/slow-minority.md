# A slow minority of the hosts

## Problem

On 45 machines, a few hosts that lost half of their CPU time and sent 50 ms late made the gateways refuse 0.1 to 1.4% of the requests, with 40 of 180 cores idle. With one shard in 20 without leases, one zone refused a third.
A limit fell whenever most requests were both reported and slower than a target of at most 200 ms. A page with 40 calls meets one host in 20 with a probability of 87%, so most were. Neither signal said whether the latency depended on the load.

The samples of two runs showed three sources, in this order of discovery:

| Source | Evidence |
|---|---|
| Reports of a slow callee, and waits for a lease | By reading, and `SlowMinorityTest`. A stall counted exactly like a queue. |
| A gateway's own queue | Two gateways on the two fullest hosts made 62% of the refusals in seconds 135 to 160, at a mean standing delay of 5 and 7 ms. On healthy hosts at 36,000 requests/s, one of them made all. |
| A zone's only instance of a service | After the first change, the seven gateways that refused most were all in one zone, no inner service refused, and few requests waited. The endpoint is not in the samples, so this is inferred. |

## Options

| Option | Outcome |
|---|---|
| Count the distinct hosts in the notices, at the gateway | Not built. A gateway whose limit has fallen sees few hosts, and would take every overload for a narrow one. |
| Refuse at the caller, per link | Not built. At full size a gateway sends about three calls a second on a link, which is too few to measure it. |
| Refuse at the callee by its inbound transit time | Not built. Simulated hosts queue 300 to 600 ms of packets at a standing delay of 1 ms, but the real ones had short round trips, and their instances did refuse. |
| Each caller **drops** the notices that at most 60% of its calls have (`98b4c17c`) | The slow fleet fell to 0.09 and 0.14% errors on real machines, together with other changes. A zone's pause became far worse in the simulation, see below. |
| A link whose fastest recent call has queued for 100 ms reports overload (the same commit) | Removed. It takes a step in latency for a queue, and the next row covers it. |
| **Each caller marks such notices. They count for a very late request, and in a wide fault, surge or overload.** | Chosen. |
| During a recovery, start a backlog at no more than 1.5 times the arrival rate | Fewer errors for 4 s, and then a collapse: the limit had grown while the rate held it back. Not kept. |

## A zone's pause

    bin/simulate scale --real-time --no-check --zones 3 --zone-round-trip 2ms --scale 0.1 --hosts 45 --shards 20 --key-share 0.04 --host-speed 0.5 --seed 2 \
        benchmarks/workloads/{pullwick-peak,pullwick-holiday,pullwick-holiday-sizing}.yaml overlay.yaml

The overlay ramps to 36,000 requests/s, pauses a zone at second 224, and scores seconds 220 to 237. Each row is one run.

| Notices of a minority | Errors | Lost checkout-seconds |
|---|--:|--:|
| Count in full, as before | 21% | 4.4 |
| Are dropped | **52%** | 10.4 |
| Count from 400 ms | 41% | 4.5 |
| The same, with the paced backlog | 33% | 7.0 |
| Count from 600 ms, and in full for 10 s after a wide fault | 17% | 3.1 |
| The same, with the paced backlog | 28% | 4.7 |
| The final rule, which adds [surges](#real-overload) | 23% | 4.6 |

**Wrong guess:** I expected a zone's loss to be a majority at some caller. It takes a third of the shards, and most calls hit, so it is a minority everywhere. One second after the pause, 1,700 requests waited at the gateways instead of 33,000, and the others were inside, making leases late.

**The outcome is chaotic,** because the failover's length decides it. At host speed 0.55, seeds 3 and 4 failed 8 and 9% before. Two builds with the rule for wide faults failed 27 and 0.5% with seed 3, and one 22% with seed 4.
These runs show that the first attempt's regression is gone, but no gain.

## Real overload

`overload-small.yaml` in the simulation, with `--key-share 1 --hosts 3 --host-cores 2 --packet-rate 200000 --round-trip-ms 0.2 --shards 1`, and steps of 10 to 12 s. Cells are the errors and the read p99 from 2 to 4 s into a step.

| A minority's notices also count | Seed | 1.3 times | 2 times | 4 times |
|---|--:|---|---|---|
| Always, as before | 1 | 16%; 264 ms | 25%; 159 ms | 34%; 156 ms |
| | 2 | 17%; 270 ms | 25%; 175 ms | 35%; 168 ms |
| | 3 | 14%; 228 ms | 24%; 159 ms | 44%; 2.6 s |
| Only after a wide fault | 1 | **40%; 3.6 s** | **39%; 4.5 s** | **51%; 2.8 s** |
| And for 3 s after a tenth of the requests met other queues | 1 | 16%; 285 ms | **53%; 4.6 s** | **39%; 4.8 s** |
| And instead for 3 s after the start rate has risen by half | 1 | 17%; 647 ms | 25%; 170 ms | **44%; 4.7 s** |
| Both | 1 | 16%; 285 ms | 25%; 173 ms | 34%; 717 ms |
| **Both, by the arrival rate, for as long as a surge is shed, and with the gateway's own queue** | 1 | 16%; 285 ms | 25%; 166 ms | 34%; 159 ms |
| | 2 | 17%; 255 ms | 26%; 167 ms | 34%; 165 ms |
| | 3 | 14%; 231 ms | 24%; 176 ms | 47%; 2.7 s |

**Wrong guess:** I expected a real overload to be a majority at once. For its first 100 ms it is not, and the limits overshoot until leases are late. The unit tests missed this because their server has no callers in between.
So the tolerance applies only to a steady rate without a wide fault: there, a rise of the latency cannot come from the load. Seed 3 collapses at four times with or without it, which was not traced.

The whole workload with real processes, on four cores of a machine with a load average of 60 to 140, one run each:

| Build | 1.3 times | 2 times | 4 times | Failed writes at 4 times |
|---|---|---|---|--:|
| Before | 24 to 25%; 100 ms | 31%; 110 ms | 35 to 43%; 1.3 s | 11.7% |
| Notices dropped | 19 to 21%; 117 ms | 26 to 27%; 151 ms | 35 to 36%; 352 ms | 0 |
| Only after a wide fault. The generator could not hold 4 times. | 20 to 23%; 565 ms | 31 to 32%; 279 ms | 36 to 37%; 7.9 s | 8.5% |
| The final rule | 18 to 21%; 105 ms | 27 to 28%; 117 ms | 35%; 230 ms | 0 |

## Real machines

Each is one run, with other changes, and none has the final rule.

| Build | 45 machines, slow fleet | 270 machines at 216,000 requests/s |
|---|---|---|
| Before | 0.1 to 1.4%, and up to 8% when a leader changed | 52% |
| Notices dropped | 0.09 and 0.14% | |
| Notices count after a wide fault | | 18%. One zone refused 1.6%. In the others, hosts with a shop's whole chain were saturated by cold misses: inner services refused 6,000 requests/s and gateways 62,000, at a median of 1.25 idle cores. |

In the simulation, a host at a sixth of the speed that does not keep up cost 0.8% before, 2.1% with the rule for wide faults alone, and 0.3% with the final rule. Read p99 was 1.0, 3.7 and 0.6 s, with one seed.

## What remains

1. The limits still overshoot when a backlog starts: their sum goes from 22,000 to over 150,000 within a second. Fast requests raise a limit by a factor of 2.7 per round trip, and reports take 100 ms.
2. If most requests of an endpoint need a saturated host, the others are refused in proportion.
3. An instance refuses from a standing delay of 100 ms. On real machines, that failed up to 0.5% of the requests for seconds. A higher threshold was not tried.
4. A host whose packet queue is the bottleneck does not refuse, and now builds up to 400 ms more of it.
