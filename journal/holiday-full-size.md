# The holiday peak on 450 machines

## The question

[A tenth of the size](holiday-tenth.md) served its peak, and refused a fifth of the requests when a zone was lost. [The simulation](holiday-capacity.md) says that a tenth flatters: the full size has ten times
the catalog writes per cached card, and its fullest host is further above the mean. The simulation has also missed the worst effect of each real run so far. Only the full size can answer these:

1. Do 450 four-core machines serve 600,000 requests/s over 80 million stored rows, with every reply right? Which rate meets the limits?
2. Where does the time go: in each phase, on the typical machine and on the last ones, and how far is that from the hardware's limit?
3. What does a zone's pause cost at the peak, when 33 shards fail over at once?

No smaller cluster has these tails. The plan is one run of 265 s on 450 servers, 48 generators and a coordinator.

## First run: a collapse with idle cores

The code of `99afa1ce`, with `pullwick-holiday-sizing.yaml` and `zones/holiday-zone-pause.yaml` as of `9a467daa`, 100 shards of five replicas, 3,000 processes, one run, 604 core-hours. The machines were shared virtual machines with an
idle round trip of 2.3 ms, whose packets pass through a tunnel in user space. **No rate met the limits, and none of the 14 objectives was met.** All 22,077,083 replies were checked, with no violation, and all 80 million rows were present at the end.

### Where the time went

`benchmarks/scripts/sample-host.py` ran on every host, and read `/proc` and each process's metrics every 5 s. `summarize-hosts.py` printed the phases and shares. The shares are of all 1,800 cores, up to the time at which 90% of the hosts had finished;
they are rounded and come from two kernel counters, so a row need not add up to 100%. "Sending" is the CPU time outside the servers, nearly all of it in the tunnel and the kernel's threads. The servers' own system calls count as computing.

| Phase | Took | Limit | Half / 90% / last host | Computing: requests, JIT, other | Sending | Disk | Stolen | Waiting, and for what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Start 3,000 JVMs | 102 s, and 30 s for leaders | 16 s | 25 / 35 / 102 s | 3, 29, 19% | 8% | 0% | 7% | 33%, on hosts that were ready or waited for a shard's other replicas | Slower machines: the last 2% had fewer processes than the others, and little more steal. |
| Load 80 million rows | 153 s | 53 s | 152 / 152 / 157 s | 6, 1, 2% | 12% | 1% | 12% | **66%, for the slowest shard,** which every batch of the loader includes | Waiting for others |
| Compile under traffic | 275 s | Not known | 75 / 115 / 275 s | 17, 12, 6% | 23% | 1% | 13% | 35%, as below | More work and less CPU: 8.0 processes against 6.7, and 0.4 idle cores against 1.4 |
| 78,000/s offered, cold | 34,000/s served | | Idle cores 1.3 / 0.3 / 0.1 | 17, 16, 2% | 23% | 0% | 12% | 32%, for the fullest hosts: the gateways refused what those could not take | Slower machines that still compiled: 1.3 cores stolen against 0.5, at the same handler rate |
| 360,000/s offered | 105,000/s served | 1,480,000/s | Idle cores 1.3 / 0.7 / 0.2 | 22, 3, 3% | 30% | 1% | 11% | **32%, for one shard's leases.** About 200,000 handlers had been waiting for over 0.5 s, while the loops' queues were a few milliseconds long. | A fault that the load caused, see below. The fullest hosts lost 1.6 cores to steal, and had round trips of 53 ms. |
| 600,000/s offered | 135,000/s served | 1,480,000/s | Idle cores 1.1 / 0.6 / 0.1 | 24, 2, 3% | 31% | 1% | 15% | 27%, the same | The same |
| The same, a zone paused | 107,000/s served; 17.2 lost checkout-seconds | 990,000/s | Idle cores 1.4 / 0.6 / 0.1 | 15, 2, 3% | 23% | 0% | 10% | 48%, of which the paused zone is 33 | The same |
| A typical read, at 360,000/s | 293 ms | 7 ms | | | | | | For leases, and in the gateways' queues | |
| The slowest 1% of reads | 4,981 ms, the timeout | 25 ms | | | | | | The same | |

Of the small writes 97% succeeded, of the checkouts 39%, and of the large pages about 1%. From second 130 on, the generators fell up to 28 s behind, so later latencies do not describe the servers.

**How the limits were counted.** The start is that of the fastest host. A host has compiled when its compilers first use under a quarter of a core, after second 30. The load is that of a tenth of the size, which has the same rows per shard. A request with warm caches needs about 220 µs in the JVMs: 93 for
its handlers, 15 for HTTP, 75 for three remote calls and 35 for the log ([roofline](roofline.md)). It also needs about 16 packets to be sent or received by a server's host: 2 for HTTP, 12 for the calls and 2 for replication. This run measured 52 µs for each (1.1 cores
for 21,600 a second), so the network takes 850 µs, four times as much as the JVMs. The hypervisor left 1,585 cores, which gives 1,480,000 requests/s, or 990,000 in two zones. That assumes even hosts and no leases. A typical read takes three
round trips of 2.3 ms, and a cold search page eleven.

### Causes

| Finding | Evidence |
|---|---|
| **One shard renewed a lease for every instance,** because each polls the row of [cache overrides](cache-state-in-store.md#the-lease-that-was-not-measured). | Its leader had 2,520 holders, against about 450. At second 48 its host reached about 45,000 packets/s, and the shard then had 23 elections in 170 s. All other shards together had about 15. Within 5 s, saved results fell from 416,000 to 214,000 a second, and suspended ones rose from 11,000 to 200,000. |
| **One shard in trouble stalled all services.** | Nearly every instance had exactly one late link, and most of its running handlers were stalled, whether or not it had rows on that shard. |
| The lease of 1.1 s has too little slack for 100 leaders on such hosts. | Every `price_db` and `store_db` instance saw about two link timeouts a second, already before second 45. Over half of all timeouts were on hosts with fast round trips, so the leaders were late. |
| The fullest 2% of the hosts set the rate of the whole cluster. | Before the collapse, 56% of the requests failed while the median host had 1.3 idle cores. |
| Leases cost the same at any rate. | 480,000 `LEASE` and 93,000 `CLOCK` frames a second, on 240,000 links. Half of those links belong to the gateways. |
| Zone health flapped. | Instances declared a healthy zone slow 19,500 times, often for only 20 ms. |
| Event loops waited for a CPU 1.7 times as long as they ran, although cores were idle. | `schedstat` of each loop |

**Wrong guess.** I had expected the tenth's result at ten times the size: the peak served, and a fifth refused during the pause. A tenth has 250 holders of that row and ten leaders, and the simulation had neither the row nor hosts with such tails. My first reading of the
samples blamed the short lease alone; the number of holders showed up only when I asked why the hosts with the most packets kept changing among the same five.

## The question for the next runs

The remaining budget of 396 core-hours does not allow the full size again. Both the simulation and one machine missed this collapse, so they cannot show whether the changes that answer it work. A fifth of the size first tries them on real hosts while there is time for
repairs. Three fifths of the size, the most that the rest allows, then ask the same three questions as above, with 60 leaders and 1,500 instances. The overlay now pauses one zone at 60% of the peak and another at the peak, so that a failure at the peak does not hide what works below it.

## A fifth of the size

The code of `8e2012ed`, 90 servers, 20 shards, 16 million rows, one run, 67 core-hours. All 19,310,425 replies were checked, with no violation, and 6 of 17 objectives were met. These hosts lost half as much to steal as the first run's.
**The run has too few instances to show whether the collapse is cured,** its ramp was slower, and it does not separate the changes since the first run: the overrides' poll, narrow shard outages, the successor order, and critical work passing reads.

| State | Errors | Read p50 / p99, ms | Lost checkout-seconds | Idle cores of a running host: 10% / median | The second run at a tenth |
|---|--:|--:|--:|--:|---|
| 72,000/s (60%) | 0.0005% | 10 / 183 | | 0.9 / 1.4 | 0.12%, 11 / 307 ms |
| A zone is paused, from 10 s on | 16% | p99 2,130 | 2.0 | 0.4 / 0.8 | 21%, 8.1 checkout-seconds |
| It has resumed | 2.1% | p99 383 | | | 6.9% |
| 120,000/s (the peak) | 0.036% | 28 / 440 | | 0.7 / 1.0 | 0.098%, 29 / 514 ms |
| A zone is paused at that rate | 61% | p99 4,948 | 6.8 | 0.2 / 0.6 | 56%, 10.7 checkout-seconds |

The lost checkout-seconds are those of the objective's 20 s. The report's `cost` also counts the checkouts that were running at the fault, and gives 2.4 and 7.4.

**Two zones cannot carry this peak on these machines.** With three zones, the hosts were already 74% occupied: 37% by the servers, 32% by the network and 6% by steal. Two zones would need 111% even with warm caches.
After the resume, 7 of the zone's 30 gateways were still warming up 100 s later. During both pauses, the gateways' admission limits rose tenfold, and inner services refused up to 20,000 calls a second.

## Three fifths of the size

The code of `ef144735`, 270 servers, 60 shards, 48 million rows, 1,803 processes, one run, 282 core-hours. It adds the handover of a saturated leader and the rule for overdue requests to the previous run's code.
**No rate met the limits, and none of the 17 objectives was met.** All 28,648,126 replies were checked, with no violation. The method is that of the first table, and the limits are three fifths of its limits.

| Phase | Took | Limit | Half / 90% / last host | Computing: requests, JIT, other | Sending | Disk | Stolen | Waiting, and for what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Start 1,803 JVMs | 47 s | 13 s | 22 / 30 / 47 s | 3, 27, 22% | 7% | 0% | 4% | 35%, on hosts that were ready | More work on slower machines: 8.6 processes against 6.7, and three times the steal |
| Load 48 million rows | 100 s | 45 s, as at a fifth | 99 / 104 / 104 s | 6, 4, 4% | 9% | 1% | 9% | 68%, probably still for the slowest shard | Waiting for others |
| Compile under traffic | 245 s | Not known | 70 / 100 / 245 s | 17, 12, 2% | 19% | 0% | 12% | 40%, for load, since the ramp was still low | Hosts with few processes but little idle time; not traced |
| 91,000/s offered, cold | 0.28% errors | | Idle cores 1.3 / 0.6 / 0.2 | 24, 5, 3% | 26% | 1% | 12% | 33% | Slower machines: 1.2 cores stolen, round trips of 27 ms |
| 216,000/s offered (60%) | 105,000/s served | 890,000/s | Idle cores 1.1 / 0.6 / 0.1 | 25, 3, 4% | 27% | 1% | 16% | **28%, while the gateways refused.** 106,000 requests waited for admission, and 86,000 handlers ran, most of them waiting for a call. | Slower machines: 2.0 cores stolen, round trips of 77 ms, at half the usual handler rate |
| The same, a zone paused | 48,000/s served; 14.3 lost checkout-seconds | 590,000/s | Idle cores 1.8 / 0.7 / 0.2 | 13, 3, 3% | 18% | 0% | 13% | 52%, of which the paused zone is 33 | The same |
| 360,000/s offered (the peak) | 95,000/s served | 890,000/s | Idle cores 1.0 / 0.5 / 0.3 | 26, 2, 3% | 29% | 1% | 14% | 28%, as at 60% | Slower machines with more work: 1.0 cores stolen, and 1.3 times the handler rate |
| The same, a zone paused | 78,000/s served; 13.0 lost checkout-seconds | 590,000/s | Idle cores 1.4 / 0.6 / 0.2 | 16, 2, 3% | 21% | 0% | 10% | 49%, of which the paused zone is 33 | The same |
| A typical read, at 216,000/s | 379 ms | 7 ms | | | | | | In the gateways' queues, and for calls | |
| The slowest 1% of reads | 4,424 ms | 25 ms | | | | | | The same | |

Of the small writes 96 to 99% succeeded, of the checkouts 86%, and of the three largest pages 9 to 15%. **The first run's cause is gone:** no leader sent more than 1,200 leases a second, no shard had more than three terms before the first fault, and a tenth as many handlers were stalled at 60%.
The cluster still failed, at about the same rate per host.

| At 60% of the peak | A fifth | Three fifths |
|---|--:|--:|
| Errors | 0.0005% | 52% |
| Cores stolen: median host, 90% | 0.15, 0.63 | 0.37, 1.51 |
| Round trip between kernels: median host, 98%, ms | 2.2, 15 | 5.9, 54 |
| Hosts with a round trip above 25 ms | 0 of 90 | 16 of 270 |
| Links per host; lease and clock frames per host and second | 140; 350 | 340; 680 |
| Link timeouts a second | 1 | 690 |
| Results resumed a second | 0 | 518,000 |
| Changes of leader in the first 200 s | 0 | 16, of which 8 were handovers |

## What stands in the way

Work on speed stopped here, 8.5 times from the limit at three fifths and about 2.5 times at a fifth. The runs do not separate these causes, because each had other machines.

1. **The slowest 6% of the hosts set the rate.** A large page calls dozens of instances, so nearly every one meets such a host, and admission then refuses the page for everyone. Moving keys away [made a zone's loss worse](saturated-hosts.md) in the simulation.
   Hedging a call to a second instance, or ejecting a whole host by its round trip, was not built.
2. **A late leader costs work in proportion to the caches.** With 60 leaders on such hosts, one is always late or changing. Half a million results a second were suspended and resumed, and 75,000 entries a second migrated, without any injected fault. A new leader's work per key
   is also [the largest part of a failover](lease-extension.md). The handover of saturated leaders caused half of the changes, and no run shows whether it helps or harms.
3. **The lease of 1.1 s may be too short for this size.** The last run that served a large load, 400,000 requests/s on 400 machines with a build of 0.3.0, had leases of 4 s. It also had no zones, no stored rows, three replicas and the padded codec, so it is no controlled comparison, **but a regression at this size is not excluded.**
   The next run should change only `lease.duration`. If that cures it, the [liveness lease per process](short-leases.md#choosing-the-times) would keep the short wait for silent holders.
4. **Packets cost as much as the servers.** Even at a fifth, where nothing collapsed, three zones were 74% occupied at the peak. Losing one needs either cheaper packets or about half as many.
5. **Filling the caches takes minutes.** A cold request costs 25 to 60 calls, so no run here was warm: the fifth still made 3.6 calls per request at its end. An overloaded cluster fills more slowly, and stays overloaded.

The simulation with `--cpu-steal` reproduces neither the link timeouts nor this failure, so it cannot choose among these yet. The three runs of this entry found no stale reply and no lost write.
