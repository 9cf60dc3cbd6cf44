# A faster default codec from libraries

## Problem

After [the project's own codec was removed](compiled-json.md#why-the-codec-was-removed), decoding took 10.1% of the storefront's CPU time, encoding 7.4%, measuring decoded
values 1.5% and binding query parameters 0.8%. In a gateway's main loop, the first two were 45%. Stored rows and HTTP responses had to keep their bytes.

## Options

CPU time in µs for the benchmark's response record, as encoding / decoding, with the servers' compiler options. Each is the best of ten rounds in one JVM, on a busy Intel virtual machine.
Equal encoders differed by up to 50% there, so **only differences in decoding of that size mean anything**.

| | 184 B | 7.8 KB | 48 KB |
|---|--:|--:|--:|
| Jackson 3.3, default settings | 1.1 / 3.2 | 34 / 131 | 253 / 628 |
| With the canonical settings, as before | 1.2 / 3.4 | 45 / 127 | 165 / 578 |
| **And Blackbird** | 1.3 / 2.5 | 39 / 60 | 302 / 355 |
| Blackbird and the fast writer of doubles | 1.0 / 2.1 | 33 / 59 | 198 / 377 |
| Blackbird and thread-local buffers | 1.6 / 1.7 | 47 / 72 | 299 / 436 |
| Smile | 0.7 / 2.5 | 17 / 78 | 151 / 558 |
| Smile and Blackbird | 1.3 / 2.3 | 21 / 38 | 131 / 175 |
| CBOR and Blackbird | 1.5 / 2.1 | 24 / 47 | 157 / 223 |
| DSL-JSON 2.0.2, bound at run time | 0.9 / 1.0 | 38 / 37 | 207 / 225 |

| Option | Outcome |
|---|---|
| **Blackbird, for plain types** | Chosen. It generates a reader and a writer for each record. Stock Jackson also creates a spreading method handle for every record that it constructs. |
| Readers and writers that are bound once | The codec had them already. |
| The fast writer of doubles | Not used. Its gain is within the noise, and it would need a proof that every double keeps its bytes. |
| Thread-local buffers | Not used. Each handler run has a new virtual thread, so they would never be reused. |
| Smile or CBOR on links | Not used. A gateway would have to convert every page to JSON, where it now passes the callee's array on. |
| DSL-JSON | Not used. It decodes fastest, but rows, client input and types that are not plain need Jackson. Two libraries would then define one format, with its rules for missing and unknown fields. |

Blackbird is a dependency of the server and not of the API. Spring Boot registers every Jackson module on the class path in the application's own mapper, and manages an older version of it. For the same
reason, an application's class loader does not list it. `PlainJsonTest` compares the mappers with and without it on random values and on 20,000 mutated documents.

## Work that is avoided

| Change | Reason |
|---|---|
| A value that missed shares its bytes too | A gateway kept the callee's page and its own identical result as two arrays. The value is still encoded, for the comparison. |
| A small value counts at its upper bound while the handlers' budget is nearly empty | Measuring visits every object by reflection. The bound is never below the measured size. |
| Query parameters and lossless components are inspected once per type | Each request had parsed the annotations of its record. |

Encoding on a miss could be skipped if the response carried a fingerprint of the callee's type. That is at most a tenth of a gateway's main loop and 2% of the cluster, and needs a new field in
every cached response. It was not built. Forwarding without that proof would pass on a field that the gateway's type omits on purpose.

[Goodput with library codecs](library-codec-goodput.md#each-change) has the effect of each change in a cluster.
A handler that returns a cached value of 50 KB (`cached-page.yaml`, 5,000 requests/s, all processes, one run each) costs 91 µs per request, and 95 µs with padding.

## Removing the encoder for flat records

`FlatRecordEncoder` printed records of integers and plain ASCII strings itself, and left every other value to Jackson. It was a second implementation of the format of cache keys and rows, so it was
removed, although it was faster. Commit `c45070ec` still has it.

Jackson writes the same bytes, with and without Blackbird. We compared about 280,000 random values of 15 record types, which had unusual component names, extra constructors, factory methods and
overridden accessors, and found no difference. `JsonCodecTest.flatRecordKeepsTheBytesOfEarlierReleases` now pins the bytes.

The builds ran alternately, three times each, on a heavily loaded machine. An encoding is the CPU time of the best of ten rounds. A hit is the mean of `HitBenchmark` with 1,000 keys and one thread.

| | `FlatRecordEncoder` | Jackson and Blackbird |
|---|--:|--:|
| Encoding two `long` values | 80, 61, 72 ns; 176 B | 265, 234, 304 ns; 504 B |
| Encoding two integers and a string of 10 characters | 144, 110, 144 ns; 240 B | 327, 279, 416 ns; 528 B |
| A hit through the API | 627, 561, 576 ns | 884, 797, 879 ns |

The removal costs 170 to 270 ns and about 300 bytes of allocation per encoding, and makes an in-process hit 41% to 52% slower. Its effect on a cluster's goodput was not measured.
[An earlier measurement](in-process-hit.md#does-the-flat-encoder-show-end-to-end), without Blackbird, found 6% to 15% of a gateway's HTTP hits per CPU-second.
