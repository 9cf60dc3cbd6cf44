# Three ways to soften the misses after an instance's exit

## Problem

`instance-churn.yaml` misses its read p99 of 50 ms and its slowest write of 500 ms [on real processes](zone-recovery-traced.md#instances). A [witness](exit-witness.md) makes the callers of a killed instance suspend all its entries at once.
The pages above them are then computed again, although most inputs would return unchanged.

## Options

Each was a throw-away build on `4938cf90`, in the simulation:

    bin/simulate scale benchmarks/workloads/{pullwick-peak,instance-churn}.yaml --scale 0.01 --hosts 14 --shards 3 --key-share 0.2 \
        --round-trip-ms 0.2 --real-time --no-check --duration 171 --seed N

That offers 4,000 requests/s, and its read p99 is about 55 ms without a fault. Cells are seeds 1 to 3, in ms.

| Variant | Read p99 of the 40 s | In the second after the kill of `stock` | Slowest write |
|---|---|---|---|
| The product | 71.7, 70.7, 71.7 | 573, 500, 569 | 161, 436, 220 |
| A read that finds a suspended result resends its inputs of closed links at once, and waits for them | 71.7, 72.2, 71.2 | 709, 181, 182 | 164, 180, 179 |
| The migration starts 1 s late, so that only reads load the other instances | 73.2, 70.7, 72.2 | 549, 823, 227 | 162, 618, 237 |
| A caller suspends no sooner than 250 ms after the close, while its hottest entries migrate | 67.1, 69.1, 70.1 | 403, 438, 266 | 471, 397, 358 |

**None was kept.** Waiting for the resend does not move the scored percentile. It saves the handler run of the direct caller only: the levels above learn of no input, and still miss, and the calls to the other instances are the same.
Calls per request in that second were 5.8 to 6.4, against 6.0 to 6.2. It shortened the worst second in two seeds and lengthened it in one. The simulation charges nothing for a codec, so real processes may gain more; none ran it.
The later suspension gains 2 to 5 ms, and adds up to 250 ms to the writes, whose limit real processes already miss.

Any scheme has this bound: a write cannot proceed early unless the dead instance's dependents have stopped hitting, and nobody else knows which of them read the written row.
