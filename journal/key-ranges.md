# Key ranges that survive a change of membership

## Problem

Services above 8 instances gave them equal ranges in list order, so that [ranges lined up between services](scaling.md#routing). One more
instance moved half of the keys, and going from 8 to 9 moved all of them. Every caller must derive the same owners from the membership
alone, because callers start at different times and share no state.

## Options

A script placed 100,000 keys. Shares are the largest against the mean, for those keys and for 500 consecutive shop ids. Links are the
overlapping pairs between services of 131 and 202 instances.

| Scheme | Keys moved at n = 202 | Share, n = 16 | Share, n = 202 | 500 shops, n = 202 | Links |
|---|--:|--:|--:|--:|--:|
| Equal ranges (before) | 101 / n | 1.00 | 1.00 | 1.21 | 332 |
| The next ordinal halves the largest range | 0.8 / n | 1.00 | 1.58 | 2.02 | 202 |
| **It takes from the 2 largest shares** | 0.8 / n | 1.25 | 1.32 | 1.62 | 271 |
| From the 4 largest | 0.9 / n | 1.15 | 1.12 | 2.02 | 403 |
| 1 hashed token each, nearest wins | its share | 1.84 | 3.01 | 3.23 | 332 |
| **16 tokens** | its share | 1.32 | 1.65 | 2.83 | 4,796 |
| 32 tokens | its share | 1.16 | 1.33 | 2.42 | 8,578 |

Ordinals give the better result on every count, so they are used where ids have them. Addresses from DNS have no stable order, and use
tokens. Two ways to give them one were only calculated. Matching addresses to slots greedily by hash moves ln n instances per change, 6 at
n = 200. Smoothing the tokens over k neighbors moves about k / 2n and still leaves shares of 1.7 at k = 8.

The price is balance: the busiest instance of a service has up to 30% more than the mean, where it had none. Placement also no longer puts
callers and callees on one host, which had kept 4% of the socket writes local.

## Slow start

A new or restarted instance takes a share of its calls that rises over 10 s. The share is of calls, not of keys: an instance may own two
shops, and a cold JVM needs a little of its real traffic first. Popular keys then reach its cache while their previous owner still serves most
of them.

The first version sent the rest to the neighbors on the ring, and a test showed that those were not the previous owners. Each range now lists
its earlier owners, which failover uses too.

## Result

[Simulated](scale-simulation.md) at scale 0.1 and 40,000 requests/s, with one more instance in each of five services, against the same run
without the change:

| Extra calls per request | First second | Sum over 13 s |
|---|--:|--:|
| Equal ranges | 1.56 | 5.4 |
| Ring and slow start | 0.01 | 0.3 |

The simulation has no JIT compiler, so it does not show that part of slow start's gain.

## Small services

At full size each of the 16 `auth` instances answers 21,000 calls a second on average, and a host can send about 25,000 packets. A share of 1.25 does not fit.
Cells are the largest share against the mean, averaged over the sizes n.

| An ordinal takes from | n = 16 | n = 3 to 24 | n = 25 to 202 | 50 shops, n = 4 to 8 | 50 shops, n = 13 to 20 | 500 shops, n = 131 to 202 | Links |
|---|--:|--:|--:|--:|--:|--:|--:|
| 2 shares | 1.25 | 1.20 | 1.23 | 1.26 | 1.39 | 1.74 | 271 |
| 4 | 1.14 | 1.10 | 1.12 | 1.19 | 1.51 | 1.85 | 406 |
| 8 | 1.04 | 1.04 | 1.07 | 1.14 | 1.53 | 2.41 | 665 |
| **128 / ordinal, at least 2** | 1.05 | 1.04 | 1.22 | 1.14 | 1.60 | 1.80 | 271 |
| 256 / ordinal | 1.00 | 1.01 | 1.19 | 1.14 | 1.92 | 1.91 | 272 |

Large services share the early splits, so their links do not change. Small ones overlap in more pairs, and fewer calls stay on one host. Simulated on 45 hosts at 130,000 requests/s,
writes between hosts rose from 3.43 to 3.60 per request, and the read p99 fell from 455 to 395 ms.
