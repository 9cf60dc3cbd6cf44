# A leader on a slow host

## Problem

A few of 450 real machines were about three times slower than the rest, without showing steal time. In a simulated zone loss with such hosts, one new leader landed on one of them, and 68% of the requests still failed 20 s later, with the median host 35% busy.
Its followers did not replace it, because a leader answers their pings ahead of its queue of calls.

## Options

| Option | Verdict |
|---|---|
| Replicas report the time that they need to apply an entry, and the leader hands over to one that is twice as fast | Not built. It would avoid needless handovers, but it needs a new field in every pong, and the figure also depends on each JVM's compilers. |
| Hand over whenever calls keep queueing | Not built. A shard that no host can serve would change its leader every few seconds. |
| **Hand over after 6 s of queueing, and then refuse transfers for 10 minutes. No leader hands over while a peer refuses.** | Chosen. The pongs already carry the refusal, which also keeps a slow preferred replica from winning its shard back. |

## Measurements

Each is one simulated run. In `SaturatedLeaderTest`, the only leader is on a host with a third of the speed, and the load reaches 2,400 requests/s at second 3.

| Seconds | Without: refused, read p50 | With |
|---|---|---|
| 4 to 8 | 17%, 86 to 142 ms | The same |
| 9 to 11 | 11%, 88 to 101 ms | 54% |
| 12 to 19 | 6%, 80 to 104 ms | None, 35 to 42 ms |

So the handover cost 3,000 more refusals, and had not yet paid for them when the run ended. It took two elections, because the model's cold successor was silent for longer than the timeout while it reclaimed 77,000 keys.

In a zone's crash on 15 hosts, several of which were saturated for 15 s, no leader handed over. The run with the 68% was not repeated, and no real machine has run this rule.

On real machines the rule did harm, and it [was deleted](bugs/voluntary-handovers.md).
