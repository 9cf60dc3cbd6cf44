# Overdue requests during a recovery

On 45 machines, a zone's loss cost 6 to 8 checkout-seconds, mostly because checkouts waited inside the cluster behind the reads that the failover had held back ([holiday-tenth.md](holiday-tenth.md)).

## Reproduction

    bin/simulate scale --zones 3 --zone-round-trip 2ms --real-time --no-check --scale 0.05 --shards 5 --key-share 0.03 --hosts 12 --host-speed 0.9 \
        benchmarks/workloads/{pullwick-peak,pullwick-holiday,pullwick-holiday-sizing}.yaml crash.yaml

`crash.yaml` has `warmup_s: 299`, `duration_s: 312`, and the fault `{at_s: 300, duration_s: 20, action: crash, target: {type: zone, index: 1}}`. A run takes about 40 s. The survivors saturate, and their packet queues reach 100 to 350 ms.
The simulation has no worker queues, so it reproduces the lost checkouts but not the real run's queue of 1.5 s in one service.

A trace on 18 slower hosts showed that checkouts hardly wait for admission, and take 2 to 5 s inside. The gateways had up to 6,000 `get_product` requests in progress, where 60 to 100 are usual.
Fast requests give most of the limit's samples and raise it, while a slow request gives its sample only when it ends.

## Options

Each cell is one run, with lost checkout-seconds and failed requests of about 390,000. The runs had a trace compiled in.

| Rule | Seed 1 | Seed 2 |
|---|--:|--:|
| Before | 4.36; 123,000 | 7.63; 160,000 |
| `isSheddable` ignores a request's age | 4.04; 119,000 | |
| While a tenth of the requests are reported, the limit grows by at most a factor of 2.7 in 400 ms | 5.63; 167,000 | |
| The limit does not rise while a quarter of the slots have reported requests that are older than 300 ms and the target | 3.58; 119,000 | |
| It falls then, by a quarter of a step | 2.23; 82,000 | 3.04; 101,000 |
| **The same, only during a recovery, and without stalled requests** | 2.83; 103,000 | 3.08; 79,000 |

The unrestricted rule failed two tests of `AdmissionControllerTest`, and rightly: it throttled an endpoint because a minority of its requests waited for a failed dependency, or were slow as usual.

A third seed, run after the choice, gave 3.19 and 75,000 against 4.00 and 72,000 before, which is within the noise. The small `paused-hosts` scenario, which saturates no host, lost 10 of 157 checkouts against 9 of 158, with no refusal in either run.

## Wrong guesses

- Sparing the backlog in `isSheddable` is not the cause in the simulation. Without it, the result stayed within the noise.
- The bound on growth looked like the answer on 18 hosts of speed 0.62 (6.90 to 2.49), but the same bound over 1 s gave 7.78. A failover takes 3 to 5 s on such hosts, and its length decides the result.
  There, adding a trace alone changed a run from 9.02 to 9.96, so differences below 1 mean little.

## What remains

1. The objective of 2 is still missed, and 29%, 29% and 24% of the requests still fail from 10 s on (41%, 49% and 24% before). No real machine has run this rule.
2. The rule does not bound a queue. Once the overdue requests have ended, fast ones raise the limit within milliseconds, and the backlog starts at once: in a unit model, one server's wait still reached 2.3 s.
   The bound on growth was not tried together with it.
3. During a recovery, one congested host that a minority of the requests need now holds back their whole endpoint. Routing around such a host was not tried.

## Why the rule was first removed

`0eeb9c34` has the rule, and the next commit removes it. On real machines most errors came from refusing whole endpoints for a few saturated hosts, and by the third point above this rule may make that worse.
It is also one more special case in the limiter, and no real process has run it. Try it again together with a way to refuse or reroute only the requests that need a saturated host.

A [later entry](saturated-hosts.md#overdue-requests) has more runs, and restores the rule.
