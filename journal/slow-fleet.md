# A tenth of the holiday peak on slow hosts

## The questions

One machine shows neither the cost of a packet nor hosts that are slower than their peers, and the simulation has missed each failure of a real run. The smallest cluster that has shown both is 45 four-core servers in three zones.

1. With a slow leader's judgment of zones repaired, do a few slow hosts still fail 5 to 9% of 36,000 requests/s?
2. Which links carry the 16 to 19 packets of a request, and what do the JVMs do for 1,500 µs?
3. What does a zone's pause cost at 60,000 requests/s, and which rate is the highest that the hosts serve?

## The question for 270 machines

The slow fleet now nearly meets its limits, but it has 20 leaders and three slow hosts. Three fifths of the size [failed 52% at 216,000 requests/s](holiday-full-size.md#three-fifths-of-the-size), and a fifth did not fail. Were the zone marks, the handovers and admission's
reaction to single hosts the whole cause? If not, what is next? The run repeats that ramp, then holds 240,000 requests/s, which is the brief's 400,000 at that size, and pauses a zone.

## Method

The machines were shared four-core virtual machines whose packets pass through a tunnel in user space, with idle round trips of about 2 ms. Their speeds differ by up to a factor of 2, and each cluster had other ones.

    pulse multihost place benchmarks/workloads/pullwick-{peak,holiday,holiday-sizing}.yaml benchmarks/workloads/zones/holiday-slow-hosts.yaml \
        --scale 0.1 --zones 3 --shards 20 --generators 10 --hosts app{0..44} ...

The overlay ramps to 36,000 requests/s by second 160 and to 60,000 by second 330, pauses a zone from second 355 to 377, and ramps to 110,000 from second 420. The hosts were slowed from outside:

- From second 60 to 245, a process with the highest priority took 55% of each core of hosts 0, 22 and 41, and 38% of hosts 6, 10 and 32, in stalls with a median of 20 ms. Of the others it took 20% where i mod 3 equals (i div 3) mod 3, and otherwise 7%.
- For 140 s from about second 115, everything that hosts 0, 22 and 41 sent was delayed by 50 ms.

## The way there

These runs had fewer generators, and their last ramp began at second 400.

| Build | Errors in seconds 170-205; 215-245 | Read p99, ms | What it showed |
|---|--:|--:|---|
| `e8ea117e`, whose leaders judge zones against their own round trips | 0.65%; 0.69% | 461; 1,556 | Every large burst began with the handover of a saturated leader, which is [deleted](bugs/voluntary-handovers.md). Half of the steady refusals came from two gateways' own short queues. Its check was stopped at 62%, without a verdict. |
| `7e3abaec`, with the first [admission rule](slow-minority.md) and [paced polls](paced-polls.md) | 0.09%; 0.14% | 272; 901 | One late leader suspended 36,000 results a second, which led to [secondary leases](secondary-leases.md). A leader's return to its preferred zone failed 7% for 20 s, and took the compilers from 2 to 24 cores. No violation in 15 million replies. |

## Against the release

Three sets of machines each ran `6b072c2a` and `8187e0a4`, each build with its own placement. Set B ran the new build first. All 114 million replies were checked, with no violation. Cells list the sets A, B and C.

| | Target | `6b072c2a` | `8187e0a4` |
|---|--:|---|---|
| Slow hosts, seconds 170-205: errors, % | 0.1 | 0.17, 0.08, 10.6 | **0.11**, 0.001, 0 |
| Read p99, ms | 500 | 2,572, 330, 913 | 340, 317, 322 |
| Seconds 215-245: errors, % | 0.1 | 0, 0, 3.7 | 0, 0, 0 |
| Read p99, ms | 500 | 565, 222, 881 | 224, 229, 255 |
| Normal hosts, seconds 260-300: errors, % | 0.1 | 0.02, 5.1, 0 | 0, 0.002, 0 |
| JVM cores at 36,000/s | | 57.6, 59.0, 57.8 | 52.1, 52.8, 50.7 |
| JVM cores at 60,000/s | | 69.9, 69.3, 67.0 | 58.8, 59.8, 58.6 |
| Read p50 at 36,000/s, ms | | 10.4, 10.3, 7.5 | 9.7, 11.7, 10.5 |
| Busy cores in and outside the JVMs, from second 169 | Half | 112.5, 113.9, 111.1 | **105.5, 105.1, 103.3** |
| Packets that all hosts send per request, from second 169 | | 9.7, 9.4, 9.6 | 9.1, 9.0, 8.9 |
| A zone's pause at 60,000/s: errors from 10 s on, % | 0.1 | 37, 27, 32 | **17, 18, 23** |
| Lost checkout-seconds | 2 | 4.7, 2.1, 4.2 | 1.7, 1.6, **5.1** |
| The last rate of the final ramp before 0.1% failed, 1,000/s | 2 times | None, 62, none | **69, 76, 73** |
| Mean errors from 80,000 to 105,000/s, % | | 6.2, 1.1, 1.3 | **7.8, 6.0, 4.5** |

Cores and p50 are medians of 5 s intervals. The final ramp starts 43 s after the pause, from which the release had not recovered in sets A and C; before it, the release served 60,000/s within 0.1% in sets B and C.
So the highest rate rose by about a fifth at most. **Beyond that rate the new build refuses more than the release, in all three sets.** [That comparison is confounded](#beyond-the-capacity), mainly by the placement.
The hosts' samples of the second round were not saved, so the split of the new build's time is that of set B alone.

## Beyond the capacity

**Wrong guess:** the suspect was the [tolerance for a slow minority](slow-minority.md). The simulation does not support that, and no rule was changed.

The real runs differed in more than the product:

- Each build had its own placement, and the new one [assumes cold caches](placement.md#cold-caches). The mean host's JVM time fell by 9%, but that of the five fullest only by 2 to 4%. Their packets changed by 2% or less.
- In set B's run of the new build, one host lost 2.4 to 3.1 of its four cores to steal throughout the ramp. The release's run has no samples.
- In set A both builds collapsed at second 440, to 26 and 34% errors. So a collapse of 10 s is not new. Set C's at second 470 is unexplained.

The errors come in such episodes, and fall again at higher rates. In set B's, calls rose by 43% while the offered rate rose by 14%. Writes waited 74 ms for their holders instead of 28, and responses that were unsaved for a write in progress rose from 1,600 to 15,000 a second.
So a long queue at one host probably makes more work for all.

    bin/simulate scale --real-time --no-check --zones 3 --zone-round-trip 2ms --scale 0.04 --hosts 18 --shards 8 --key-share 0.04 --cpu-steal --host-speed SPEED --seed SEED \
        benchmarks/workloads/{pullwick-peak,pullwick-holiday,pullwick-holiday-sizing}.yaml overlay.yaml

The overlay is `zones/holiday-slow-hosts.yaml` without its fault. It reaches a rate of 400,000 at second 334 and 900,000 at second 366, with the feed in proportion, and is scored from second 330. A run takes four minutes of one core.
Cells are errors in percent, from one run each. The earlier placement is `COLD_SHARE = 0`.

| Host speed; seed | 0.55; 1 | 0.55; 2 | 0.55; 3 | 0.5; 3 | 0.5; 4 | 0.5; 5 |
|---|--:|--:|--:|--:|--:|--:|
| `6b072c2a` | 1.6 | 0.4 | 3.1 | 20.3 | 36.8 | 5.0 |
| `4d82a9b6` with the earlier placement | 0.9 | 1.0 | 2.6 | 19.5 | 20.9 | 5.5 |
| `4d82a9b6` with its own, like the rows below | **24.6** | **5.7** | 1.2 | 20.8 | 21.8 | **17.9** |
| Every notice counts in full, as in the release | 22.2 | 4.4 | | | | |
| No call spills to a less busy instance | | 5.6 | | | | |
| The target adds at most 80 ms, instead of 200 | | 3.7 | | | | |
| [Overdue requests](overdue-requests.md) always lower the limit | 17.3 | 3.0 | 0.6 | | | |
| The same, also below an age of 300 ms | | 4.8 | | | | |
| They do so for 3 s after a refusal | 22.0 | 6.0 | 0.3 | | | |
| The same, and while a long queue waits for slots | | 6.2 | | | | |
| For 3 s after a refusal they do so, and the target adds at most 80 ms | 19.5 | 6.2 | 0.9 | | 17.6 | |

**With one placement, the two builds refuse about the same.** The placement decides which processes share the slowest hosts, and that outweighs every rule. The new one is not worse everywhere:
on 45 hosts of speed 0.47 without `--cpu-steal`, it failed 0.1 and 1.4% with seeds 1 and 2, and the earlier one 3.1 and 0.2%. Each size has only one placement of each kind, so it stays.

Adding meters alone changed the 5.7 to 5.0, so small differences mean nothing. Only the unrestricted rule for overdue requests gained with all three seeds. It fails `ignoresRequestsThatAwaitAFailedDependencyOnABusyMachine` and
`ignoresQueuesWhileAnEndpointIsAsSlowAsUsual`, and with `--slow-host-share 0.1` at a steady rate it failed 6.6 and 2.2% against 6.9 and 0.7%.

Both builds still collapse beyond the capacity of their slowest hosts: up to 73% of the requests fail if a leader is replaced meanwhile. A further comparison on real machines should give both builds one placement.

## Where the time goes

Shares are of all 180 cores, up to the time at which 90% of the hosts had finished. "Sending" is the CPU time outside the servers; with slow hosts, it includes the process that slows them. The limits are counted as for [the full size](holiday-full-size.md#where-the-time-went).

| Phase | Build | Took | Limit | Half / 90% / last host | Computing: requests, JIT, other | Sending | Disk | Stolen | Waiting, and for what | Why the last were last |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Start 394 JVMs | `e8ea117e` | 42 s | 17 s | 26 / 30 / 42 s | 5, 35, 28% | 7% | 0% | 5% | 19%, on hosts that were ready | More work: 13 processes against 8.8 |
| | `8187e0a4` | 36 s | 15 s | 25 / 31 / 36 s | 5, 31, 27% | 7% | 0% | 5% | 23%, the same | More work: 11 processes |
| Compile under traffic | `e8ea117e` | 126 s | Not known | 66 / 91 / 126 s | 17, 13, 4% | 19% | 0% | 11% | 39%, for load | More work: twice the handler runs |
| | `8187e0a4` | 94 s | Not known | 64 / 84 / 94 s | 18, 11, 3% | 18% | 0% | 11% | 40%, for load | Slower machines: 1.5 cores stolen |
| 36,000/s | `e8ea117e` | 1,750 µs of JVM time each | 220 µs | Idle cores 1.3 / 0.9 / 0.5 | 29, 2, 4% | 26% | 1% | 8% | 33%, for load | Slower machines: 1.7 cores stolen |
| | `8187e0a4` | 1,500 µs | 220 µs | 1.5 / 1.1 / 0.6 | 25, 1, 4% | 25% | 1% | 10% | 37%, for load | 1.1 cores stolen, and 11 processes |
| 60,000/s | `e8ea117e` | 1,230 µs | 220 µs | 0.9 / 0.6 / 0.4 | 35, 2, 4% | 29% | 1% | 9% | 23%, for load | 1.8 cores stolen |
| | `8187e0a4` | 990 µs | 220 µs | 1.3 / 0.9 / 0.6 | 29, 1, 3% | 28% | 1% | 7% | 34%, for load | 1.8 cores stolen |
| A zone is paused | `e8ea117e` | 39% served | 100% | 0.9 / 0.4 / 0.1 | 22, 6, 4% | 19% | 0% | 9% | 42%, of which that zone is 33 | More work: 11 processes |
| | `8187e0a4` | 82% served | 100% | 1.2 / 0.4 / 0.3 | 24, 2, 4% | 21% | 0% | 6% | 44%, the same | More work: 1.5 times the handler runs, for cold shops |
| A typical read at 36,000/s | Both | 11 to 12 ms | 7 ms | | | | | | For round trips, and for a core | |
| The slowest 1% | Both | 190 to 260 ms | 25 ms | | | | | | For chains of misses | Not traced |

The rows of `e8ea117e` are from other machines, a quarter of which ran a profiler at 36,000/s. Its samples had 37% in the kernel and 31% in handler runs, of which the configured work was 7. The stores took 26% of the JVMs' time, and the gateways 20%, a quarter of it for JSON.

### Packets

TCP's counters gave these packets between hosts per request, at 36,000/s with `e8ea117e`. A server counts each twice, except HTTP's, which makes 18.2; `8187e0a4` had 18.0 at that rate, and 13.9 at 60,000/s, where the release had 14.9.

| Links | Connections | With data | Pure acknowledgements |
|---|--:|--:|--:|
| HTTP | 6,682 | 1.98 | 0.52 |
| To the store | 3,052 | 1.77 | 0.54 |
| From gateways to services | 1,725 | 1.74 | 0.48 |
| Between inner services | 809 | 1.20 | 0.31 |
| Raft | 200 | 1.26 | 0.28 |

## Three fifths of the size

`842bd78b` ran once on 270 servers, with 60 shards, 48 million rows and 1,803 processes, for 280 core-hours. It lacks secondary leases, the final admission rule and [the placement for cold caches](placement.md#cold-caches). All 34,305,522 replies were checked, with no violation.
**None of its six objectives was met.** The processes' logs were not saved, so its elections are unknown.

| State | Errors; before | Read p99, ms | Idle cores: half / 90% / last | Computing | Sending | Stolen | Idle |
|---|--:|--:|--:|--:|--:|--:|--:|
| 116,000 to 159,000/s, in the ramp | 0.01 to 0.16% | 650 to 1,260 | 1.4 / 0.7 / 0.1 | 32% | 27% | 9% | 34% |
| 216,000/s | 18%; 52% | 2,556 | | | | | |
| 240,000/s for 60 s | 26% | 2,572 | 1.2 / 0.5 / 0.1 | 32% | 29% | 13% | 29% |
| A zone is paused | 62%, and 7.5 lost checkout-seconds | 3,605 | 1.6 / 0.7 / 0.2 | 22% | 20% | 9% | 51% |

The errors began at 180,000/s, when 620,000 results a second were new. One zone then refused 1,900 requests a second and took some of the others' load, while those refused 20,000 and 40,000. Inner services refused only 6,000 calls a second in all.
Most of those came from hosts with a shop's whole chain, which had 33,000 to 36,000 packets a second against a median of 22,000. The hosts with the longest queues also lost about two cores to steal.

## What stands in the way

Work on speed stopped here, at 4.5 times the limit of JVM time at 60,000 requests/s.

1. **The links are sparse.** A typical one has 25 to 35 writes a second, so nearly every frame is a packet and a wake-up, and a packet costs 70 µs at each end. [No batching that keeps the latency](paced-polls.md#not-built) halves that. Only fewer links would: tables that are partitioned
   by shop, so that an instance calls a few shards and not all, and fewer, busier instances. Both are choices of the application.
2. **The JVMs' profile is flat,** and each event runs on cold processor caches. [Every change to it](request-cpu.md) gained 5% or less.
3. **Cold caches saturate single hosts.** A lost zone's shops, or a ramp of 160 s, double the calls on exactly the hosts of those shops' chains. Moving their keys makes other caches cold, and was [no better](zone-recovery-traced.md) in the simulation.
4. **Gateways refuse ten requests for each call that a saturated host refuses,** because a limit belongs to an endpoint and not to a shop.
