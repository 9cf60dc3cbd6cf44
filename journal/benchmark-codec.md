# The benchmark's codec

## Problem

The workload's services used the public API, but not the default codec. A custom codec wrote a few varints and zero padding, which nothing
parsed. A profile of `2d9a8184` with the default codec's work added to the storefront showed 32% more CPU and a read p99 of 55 ms instead
of 20. A handler that returned a cached 50 KB value took 1,043 µs instead of 72. Users' services would not have reached the published figures,
and no improvement of the codec would have shown in them.

The replacement judges later work on that codec. So an optimization that helps users must help it, and one that helps only it must not.

## Options

Only the chosen design was built and measured. The others were ruled out for the reasons given.

| Question | Rejected | Chosen |
|---|---|---|
| Where the codec runs | A wrapper codec that converts the interpreter's values to records. It pays the codec's cost, but the product sees a custom codec, so sharing a decoded value or reusing its bytes could never apply. | Endpoints, tables and update functions get `Codec.json` of a plain record. Handlers convert. |
| The bulk | One long string, which is copied almost as fast as padding. | Items of about 100 bytes with a `long`, a string, an enum, an `int`, a `double` and a boolean, and a note for the remainder. |
| The result's type | JSON text in a string everywhere. HTTP clients expect `{"result": VALUE}`, so every gateway endpoint would need an adapter. A third of the storefront's requests are a gateway that returns a cached page, which is the case that matters most. | Type inference, which gives a `long` or a `List<Long>`. Only other shapes use text and, at the gateway, an adapter. No endpoint of the storefront, `social-feed` or `hotel-reservation` needs that adapter. |
| | A recursive value type, which would need a custom serializer and so not be plain. | |
| Parameter names | A generated record class per endpoint. It would remove the last adapter, at the price of a bytecode generator in the harness. | Records for one to four integers. The gateway renames the parameters, and the default codec binds them. |
| Received items | Handlers ignore them. A lazy decoder would then skip nearly all parsing, which it cannot for a handler that uses its inputs. | A handler reads and checks every field, except in a response that it returns unchanged. |
| The baseline | A patch with all new classes, which would repeat about 1,000 lines and drift from them. | A script copies today's service classes into `2d9a8184`. A patch of 60 lines adds the option. |

The first inference knew only integers and lists of integers. `hotel-reservation` loops over `found[0]`, an element of a list of lists, so two of
its services got text requests. A test of the three main workloads found that, and the inference gained a third level.

## Sizes

A message has exactly its stated size if its fields fit, which a test checks from 80 to 50,000 bytes. The fields need 45 bytes plus the result and the
witness. In the storefront, that exceeds the 25 acknowledgements of 16 bytes, the 5 responses and 5 rows of 32 bytes, and, for results of more than
three characters, the 3 responses and 1 row of 48 bytes. Such a read has up to about 55 bytes. Requests grow too, from a few varints to about 25 bytes.

## Figures

`bin/pulse bench benchmarks/workloads/pullwick-peak.yaml --codec default --rate-factor 4 --duration 150 --server-build BUILD` offers 16,000 requests/s
to 102 processes on 24 of 32 cores of an otherwise idle AMD EPYC virtual machine, and is scored from 120 to 150 s. The builds alternated.

| | `2d9a8184` | `ab2936da` |
|---|--:|--:|
| CPU per request, µs | 1,071 \*, 988, 1,031 | 966, 975, 961 |
| Read p50, ms | 5.3 \*, 3.7, 4.5 | 1.8, 2.2, 2.3 |
| Read p99, ms | 28.5 \*, 21.3, 25.2 | 14.6, 15.6, 16.5 |
| Write p99, ms | 41.7 \*, 30.1, 37.1 | 21.1, 23.2, 24.6 |
| Cores of the busiest gateway | 1.25 \*, 1.13, 1.20 | 0.98, 0.97, 0.96 |
| Calls saved | 97.2% in each run | 97.2% in each run |
| Links | 454, 456, 457 | 532, 525, 523 |
| Errors and violations, in 1.7 million checked replies per run | 0 | 0 |

\* This run's cores waited 93 s for the host's; those of the others waited 2 to 4 s.

With this codec, `2d9a8184` is already at goodput's latency limits at 16,000 requests/s. The later build takes 6% less CPU, although it checks its handlers'
code. The likely cause is that it no longer decodes each plain value that it encodes; no profile was taken. Padding was not run at this rate, and
neither goodput was searched for.

The checker still finds the unsafe modes. With this codec, `async` had 97 violations in 12,526 replies of `fault-campaign.yaml` at scale 0.1, and `ttl` had 38
in the harness's four-second test.

## What it still omits

- All endpoints share a few record classes, so the codec's call sites see fewer types than in a real application.
- Strings are ASCII without escapes, and there are no maps, times or optional fields.
- Equal results have equal items, as early cutoff needs. Deduplicating cached bodies by content would therefore gain more here than for users.
- A handler builds new items even where a real one would embed those of its callees in a larger response.
- The load generator checks a reply's result, witness and length, but does not parse its items. Only services and the check of the final rows do.
