# What admission takes for overload

## Problem

The [third design](overload.md) ended the collapse, but refused where there was capacity, and admitted where there was none:

- The promise check failed in three of three runs, with up to 12,627 refusals after a gateway's restart.
- In the [brownout](brownout.md), gateways on busy hosts fell to a limit of 3 while the cluster could have served everything.
- `hotel-reservation` on five cores, offered 40,000 requests/s, delivered none for 15 s. Its gateways' limits were 1,000 to 2,500.

Sampling each thread's CPU time beside the limit explained the last one. In overload a gateway's collector went from 6% to 55% of a core, and its workers from 0 to 45%, while its event loop
*fell* from 52% to 32%. The standing delay is a minimum, so it hid pauses that filled half of the time.

## Changes

All figures are single runs on shared virtual machines.

| Change | What was seen |
|---|---|
| Only a queue that is over 1 s long *and grows* is sustained overload | Closed-loop clients are no longer refused. |
| A leaky bucket of loop delays | At 36,000/s, read p50 fell from 380 to 1,060 ms to 75 to 305 ms. The limit still swung between 150 and 1,800. |
| While refusing, a report stands for seven slow requests, and answers do not raise the limit one by one | p50 20 to 50 ms, p99 190 to 340 ms, with 24,000/s delivered. This build also kept handlers on the loop of a starved host. On another machine, `e747cd8` delivered 16,000/s at a p99 of 100 to 155 ms. |
| The delayed share is taken over all requests of the same age | While nothing is admitted, only slow requests give samples, so a third of slow requests looked like all. Found by a unit test. |
| The age threshold is 150 times the links' latency, up to 250 ms | On the tunnelled network the median request was older than the fixed 20 ms. In the simulated mix of the third design, refusals fell from 17,000 to 9,700, and read p99 after the cache drop rose from 800 to 1,400 ms. Routing had changed too. |
| A late ping holds the slot, and does not lower the limit | A gateway on a delayed host had fallen to a limit of 2 on its first pings, and refused 14,000 requests: alone more than the brownout's budget. Simulated, it now refuses none. |
| An entry instance does not shed a request that it has just admitted | The promise check's refusals after the restart went from about 2,000 to none. |

## Wrong guesses

| Guess | Why not |
|---|---|
| Audits, which bypass admission, starve a cold gateway | They are limited to two a second. |
| The cold gateway's limit is too low | A threshold of 250 ms for the first 25 s made no difference, nor did floors of 512 and 2,048. The refusals came from local shedding, with the same message. |
| The threshold can be learned from the median latency of unreported requests (`269428d`) | A cold page makes 100 calls, so nearly each is reported. On 45 machines, refusals after a cold start lasted 40 s instead of 15. |

One count was not reset after each interval, from `7763e3e` to `45bd27e`. After the first overload, which is every cold start, each delay therefore counted eightfold. It was found by reading, after three
runs on 45 machines. The third row and the later ones were measured with it.

## What remains

- With that count reset, one 8-core machine at twice its capacity delivers about 27,000 requests/s, but at a read p99 of 1 to 1.4 s (target 100 ms). Requests probably wait before the gateway reads them, which
  admission does not measure. The defect had hidden this by refusing too much.
- A cold JVM needs a rule of its own. Without one, the promise check's cold starts fail; with a floor of 256 on the limit while the compiler is busy, they pass. The floor costs latency: at ten times the
  capacity, pages take 2 to 5 s for the first 10 s of a process.
