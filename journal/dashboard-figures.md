# Dashboard figures that are true

Three figures of release 0.1.0 misled. With every request a gateway hit, "calls saved" was 0/s, and it rose when an endpoint was
switched off, because it counted only the hits of callers. A price in 100 cached carts had fan-out 1, because only the store's own
grants counted. A key written 207 times a second showed 5.9, because a batch passes one barrier. And nothing showed errors.
All timings are from a shared 32-core machine, and rough.

## Calls saved

| Option | Verdict |
|---|---|
| Multiply hits by each endpoint's mean calls per miss | Not built. The results that hit are not those that miss, and with no misses there is no sample. |
| Carry the count in every response, and sum at the entry | Not built. Exact, but it changes every unsaved outcome too. |
| Carry it in saved responses, and sum over hits | **Chosen.** A result stores 1 + the counts that it consumed. It costs an `int` per cached response, a varint per saved response, and a second counter per hit; that cost was not measured. |

A coalesced request counts as a reuse too. Audits and early cutoff's re-runs count as runs that there would be without the cache, so
the share can be slightly above that of `pulse bench`.

## Fan-out

An acknowledgement already travels back along every invalidation, so it now carries, per grant, how many results were reached. A result
passes its count to one entry only, which counts a diamond once. A guard counts the results that name it. One count per frame would
have been cheaper, but under load a frame mixes writes, and every key would approach the mean.

The first version collected the count in early cutoff's completion callback, and showed 0 on a real cluster: the probed entry is
acknowledged when its last edge is reclaimed, before that callback runs. The count now moves with the edge. The price in 100 carts shows
201: the price, 100 totals and 100 pages.

Write rates use eleven one-second slots in place of exponential decay, so an idle key disappears after 11 s.

## Why a read misses

One label covered new, written, expired, evicted and shadowed results, although each calls for another remedy.

| Question | Options | Choice |
|---|---|---|
| When to classify | At the miss, which adds a lookup to three code paths; or at the save, which already replaces the earlier result | At the save. Hits and unsaved misses pay nothing. |
| How the key reaches a gateway | A hash that leaders resolve; or its bytes in `INVALIDATE` and `PROBE` | The bytes, run-length encoded. A miss can come minutes after its write, when a leader's table has long been overwritten. |
| Where a revoked result keeps its cause | An `int` in the record table, with a ring of keys; or a reference in the handle | The handle, which had padding: 88 bytes before and after. |
| What remains of a removed result | A hash and a reference, 16,384 of them; or 2 bytes, 131,072 of them | Two bytes. An evicted call returns only after a whole cache of others, so the small table would call it new. Keys are kept for 4,096. |

Only the chosen options were built. The tables take 288 KiB at the default budget, plus the keys that they refer to, outside the budgets.
In a loop that saves and invalidates 50,000 results, one result cost 560, 601, 643 and 715 ns before and 579, 657, 695 and 776 ns after
(alternating runs), and allocated 338 bytes instead of 308. On a real cluster, known traffic of 20 written, 7 new, 5 expired and 3 shadowed reads a
second showed as 20.0, 7.0, 5.0 and 3.1.

## Figures that hid a failure

- Latency counted only answered requests, so p99 was "hit" while half of the reads timed out. Every outcome now counts.
- A dead gateway counts no errors, and the sum of nothing was shown as 0. It is now unknown.
- The report measured a fault for its planned duration. A crash planned for 1 s took 11.7 s on one core; the window now follows the errors,
  and the two faults of that run account for all 5,381 failures. Windows therefore differ between runs, and a comparison uses the longer one.

## Scale

A poll scrapes at most 400 processes, spread evenly over the services, and each series is parsed once for all processes. Against
stubs that serve 191 lines for each of 2,800 processes, with every counter changing, the dashboard used 24% to 37% of one core between 30 s and
70 s after its start, and 60 MB of heap; the document had 107 kB. In a profile the JIT compiler was still the largest part, and the polling thread
next. Scanning each process for edges only once gave no measurable gain. With miss causes, key samples and one open page, 2,800 stubs cost 34% to 41% of a
core in three intervals of 14 s, and 1.0 GB resident at the default heap of a 125 GB machine; `-Xms64m` made that 0.7 GB.

No real cluster of that size was tried. The closest was 51 real processes of the 45 services under load, behind an nginx that relayed 2,800 ports
to them in the proportions of the full cluster, without TLS. A scrape had 253 lines on average. With the page's requests every 2 s, the dashboard used
27% to 36% of a core in six intervals of 14 s, and 0.97 GB.

Polling now continues while no page is open, because "since when?" needs a history from before the operator looked.

## What the browser showed

- Filtering by a service shortened the endpoint table, and the graph moved away under the pointer. Tables have a fixed height.
- With 45 real services and one of them paused, that one read "0/s" while its callers counted 208 errors a second, and every caller had the
  same red outline. A service that does not answer now shows its callers' figures, and only it is outlined.

## Traces

Spans start only under a sampled `traceparent`, so each hook is a null check otherwise, and no tracer is looked up. Starting traces at
the gateway would have needed a sampler call on every hit. Against a build whose hooks return a constant, in seven alternating runs of 2 s, a
gateway's median CPU was 14.7 against 14.7 µs per hit, and 24.2 against 24.3 µs for a handler with ten cached calls. Single runs varied by 20% and more. The spans were checked with the SDK
in a test, and with the Java agent 2.34.0 on the grocery example's processes.
