# Warm-ups that never ended, or withheld capacity

- **Found by:** a model tester (the first two), and runs on 45 machines (the third).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restarted instance whose latency varies got almost no calls again. | Each copied read had to be within 40 ms of one original, for good. | The 40 ms double every 15 s after the first 15, as a gateway's limit does. That also covers an instance that only calls can warm. | `KeyShareTest.returningInstanceGetsKeys…` |
| A gateway replayed 100 reads a second beside one that had 5, and overloaded the callee. | The least rate was a constant. | It is 70% of the source's rate, between 4 and 100. A step now needs three reads, or its tolerance of one failure would pass a gateway that fails all. | `ReadReplayTest.replaysNoFasterThanAQuietSource`, `quietSourceProvesOnlyAGatewayThatAnswers` |
| After a zone's pause, its gateways warmed up for 13 to 63 s, while the survivors refused up to 43% of the requests. | They had to answer within 50 ms, which the survivors did not, and at 70% of a rate that included the refused reads. | With the source's share of failures, the target rate falls and the latency limit rises. At a third, they are the least rate and 500 ms. | `ReadReplayTest.slowGatewayIsReadySoonOnlyIfTheSourceFailsManyReads` |

If the survivors fail a share f, a returning third of the gateways is a gain once it answers 1 - 3f of its requests. That is where the third comes from.

**The third change has shown little gain so far.** In a simulated pause on three hosts, with the changes to [the marks of zones](healthy-zones-marked.md), the 12 s after the return failed 42 and 38% instead of 46 and 40% (two seeds).
Those gateways were ready within 7 s either way, so the simulation lacks the long warm-ups of the real machines.

**Cost:** An instance that stays slow gets its keys in the end: after about 50 s at 200 ms. Beside a quiet source, a gateway needs up to 4.5 s instead of 1.5 s. In an overloaded cluster, a cold gateway replays more reads at once, and its first clients can wait 500 ms.
