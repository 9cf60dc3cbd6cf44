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

## Scale

A poll scrapes at most 400 processes, spread evenly over the services, and each series is parsed once for all processes. Against
stubs that serve 191 lines for each of 2,800 processes, with every counter changing, the dashboard used 24% to 37% of one core between 30 s and
70 s after its start, and 60 MB of heap; the document had 107 kB. In a profile the JIT compiler was still the largest part, and the polling thread
next. Scanning each process for edges only once gave no measurable gain. No real cluster of that size was tried.

Polling now continues while no page is open, because "since when?" needs a history from before the operator looked.

## What the browser showed

- Filtering by a service shortened the endpoint table, and the graph moved away under the pointer. Tables have a fixed height.
- With 45 real services and one of them paused, that one read "0/s" while its callers counted 208 errors a second, and every caller had the
  same red outline. A service that does not answer now shows its callers' figures, and only it is outlined.

## Traces

Spans start only under a sampled `traceparent`, so each hook is a null check otherwise, and no tracer is looked up. Starting traces at
the gateway would have needed a sampler call on every hit. The cost with tracing off was not measured. The spans were checked with the SDK
in a test, and with the Java agent 2.34.0 on the grocery example's processes.
