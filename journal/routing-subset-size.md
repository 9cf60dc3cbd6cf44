# The routing subset size

## Problem

At 2,500 instances, all-to-all calls seemed to need 740,000 links, each with three control frames a second. Subsets of 8 were
the planned remedy. A 100-process benchmark cannot show their cost, because no service there has more than 8 instances.

## Method

A cached replay of the full data set would need hundreds of millions of entries. Links therefore come from an uncached replay
of the full data set, and hit rates from a cached replay of 1% of the stores and users on all instances. With a subset that
covers every callee, the replay gives 2.49 handler runs per request; an independent replay through one shared ideal cache gave
2.45. The [simulation of the real runtime](scale-simulation.md) has since replaced this estimate.

| Instances | Subset | Links | Handler runs | Remote calls |
|--:|--:|--:|--:|--:|
| 2,500 | 8 | 72,695 | 6.66 | 10.75 |
| 2,500 | 32 | 182,897 | 3.66 | 5.47 |
| 2,500 | 64 | 225,558 | 2.92 | 4.05 |
| 2,500 | 256 | 232,045 | 2.49 | 3.38 |
| 10,000 | 8 | 289,350 | 13.65 | 22.64 |
| 10,000 | 32 | 775,846 | 7.02 | 11.69 |

## Result

Both assumptions were wrong.

- Small subsets are expensive. Callers disagree about the owner of a key, so each result is computed on many instances, at every
  level. A subset of 8 runs 6.66 handlers per request, and 13.65 at 10,000 instances.
- Large subsets do not approach all-to-all. With affinity an instance sees few stores, and calls only their owners. A subset of
  256 used 232,000 links.

The estimated CPU per request is 539 µs with 8, 331 with 32, 271 with 64, 248 with 128 and 244 with 256, so 256 is the
recommended size at 2,500 instances. It was not run at 10,000. Control frames are then 11% of that estimate, above the goal of
5%; a longer lease interval is the remaining setting. Store links are not limited by the subset: every instance that owns a
table links to every shard.
