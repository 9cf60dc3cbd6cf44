# The cost of a hit through the API

## Problem

A hit encodes its request, looks up the full bytes, reads the lease and the clock, records a dependency and returns a decoded
value. The goal is three times a Caffeine lookup plus a clock read. `HitBenchmark` with 1,000 keys and one thread, on a shared
machine with errors of up to 60%:

| Version | Hit | Allocated | Caffeine and clock |
|---|--:|--:|--:|
| Jackson encodes every request (`7b3da8d`) | 403 ns | 586 B | 61 ns |
| Flat records are encoded directly (`34b62e4`) | 189 ns | 281 B | 66 ns |
| After audit sampling and guards were added | 247 ns | | 61 ns |

## Decisions

- Setting up a Jackson generator was over half of the hit, so records of integers and plain strings get a small encoder that a test
  compares with Jackson byte for byte.
- An index by request object would avoid encoding altogether. It was not built: it would trust the application's `equals`, and one
  that ignores a component would return another call's result.
- Hits share one decoded object only if its type is deeply immutable. It is attached at the first hit, so an entry that is never
  reused holds none, and it is held softly, because the budget counts only encoded bytes.
- The first attempt at unmodifiable decoded lists had no effect: Jackson replaces `List` by `ArrayList` before a deserializer
  modifier sees the type. A test caught it, and the codec now registers its own collection deserializers.

## Does the flat encoder show end to end?

The workloads use binary codecs, so they never run it, and we expected to delete it. It does show in HTTP hits of a typed endpoint. Resident gateways with and without it
were loaded in turn on one core of a shared machine. Thousands of hits per CPU-second, the mean of each process's last four turns:

| Trial | With | Without |
|--:|---|---|
| 1 | 56, 59 | 54 |
| 2 | 55, 53 | 47 |
| 3 | 47, 43, 41 | 46, 42, 36 |

That is 6% to 15%, and more while the JVM is warming up. It stayed, until [it was removed](codec-libraries.md#removing-the-encoder-for-flat-records) so that only Jackson defines the format.
