# HTTP server

The target was 1.5x the hits per core of nginx and 2x those of Varnish. The second is met and the first is not; the figures are in
[earlier-figures.md](earlier-figures.md#http-hits).

## Design

Requests go through Netty's parser, because request smuggling is decided there. Responses do not use Netty's encoder: a
pre-encoded head and the cached body are copied into one buffer per connection and iteration. A large body is copied 64 KiB at
a time as the client reads it, so clients that never read hold little memory. The gateway, the admin server and the sidecar
share this server.

## Roofline

On a busy 32-core machine, where the ratio was 1.3, a hit costs about 20 µs of CPU, and nginx about 26 µs. In a profile, `send` takes 52% (on loopback it includes delivery to the
client and waking it), `recv` 8% and `epoll` 2%. So a server that did nothing else would reach about 2.1x nginx. About 12% is
spent on first touching the index, key and body of one of 10,000 results, which suggests CPU cache misses. Netty's parser takes 4 to 5%, so
a custom one was not tried.

## Attempts

Resident variants were loaded in turn, nine times for 2 s each, on one core of a busy shared machine. Hit rates varied by 20% and
more between turns, so the table gives median user CPU per hit. System time stayed at 12 to 13 µs.

| Change | Before | After | Kept |
|---|--:|--:|---|
| No UTF-8 decoder for an unescaped ASCII target | 9.2 µs | 7.9 µs | Yes. The profile had given all target parsing only 0.6 µs, so part of this is noise. |
| A table from raw target to parsed key, 32,768 slots | 7.5 µs | 6.2 µs | No |
| The same on top of the first change, 131,072 slots | 7.9 µs | 6.9 µs | No |
| The same with 65,536 slots (`f8b437c`) | 7.5 µs | 7.2 µs | No |
| Writing after each read instead of at the end of the iteration | 6.2 µs | 6.1 µs | No |

The table was expected to remove the 10% that parsing and canonicalizing the arguments take. It replaces work on hot memory by
several dependent loads of cold memory, changed the hit rate by -4% to +9%, and needs megabytes outside the budgets.

## A defect in Netty 4.2.21

A test that pipelines large responses and then half-closes got truncated output. The first guess, that the wrong end-of-input
event was handled, did not fix it. When a socket's event mask becomes empty, Netty removes the socket from epoll but still treats it
as added, and the next `epoll_ctl` fails. `NonEmptyMaskIoHandler` keeps the mask non-empty. It can go when
`HttpServerTest` passes without it.

## Fuzzing

Two minutes of Jazzer per target found nothing: 5.3 million inputs for the handshake and frames, 5.1 million for request targets,
319,000 for whole request streams, 1.1 million for cluster files, 157,000 for workload files and 202,000 for expressions.

## Accepting behind a busy loop

Netty accepted one connection per iteration, so 200 new ones waited seconds beside 4,000 busy ones. Raising `maxMessagesPerRead`
changed nothing (4.1 s): on epoll, the accept loop reports the new descriptor as the number of bytes read, and the heuristic for "more
data" then ends the batch. With that heuristic off, the slowest of the 200 had its answer in 0.35 s, on a shared machine.

## Several loops

In a profile of one gateway at 6,000 storefront requests/s, a request cost 105 µs. Writing the HTTP response took 24%, and reading
and parsing about 11%. Refusals cost nearly as much as hits, so 4,000 clients that retried at once kept the loop late and got 95% refusals.

| Option | Outcome |
|---|---|
| A manager per loop, each with a share of the keys | Not built: it multiplies links and leases, which are the cost at full size. |
| A fixed set of HTTP loops | Not built: a miss would pay two more wake-ups in each of hundreds of lightly loaded gateways. |
| **Connections move to further loops while the loops in use are busy** | Chosen. The measure is the thread's CPU time, so waiting for a core adds no loop. |

Connections are persistent, so assigning only new ones would not help. An idle connection is deregistered from one loop and
registered with another.

With `two-gateways.yaml` on a quiet machine, two runs each served 40,000 requests/s without errors, where one loop had saturated at 24,000.
A gateway's main loop used 0.85 of a core and two HTTP loops 0.95 together. Read p99 was 14 to 22 ms at 32,000 and 24 to 66 ms at 40,000.
The main loop is the next limit, because handlers still run there.

## Clients that do not read

The limit on waiting responses counted only bodies from 32 KiB, and no output buffer. With a 400 MiB heap, clients that pipelined reads
of different 30 kB responses and read nothing ended the gateway with `OutOfMemoryError`. My first reproduction failed: when all
requests arrive at once, admission refuses most of them. The clients must arrive gradually.

| Option | Outcome |
|---|---|
| Count every body, and answer 503 above the limit | Not built. It takes a lock per response, and the 503s go to the clients that do read. |
| A fixed allowance per connection | Not built. 25,600 connections leave 16 KiB each, less than one response. |
| Reads run ahead only within a shared budget; a response that does not fit is computed again later | The gateway survived, but a burst of 500 × 64 still queued every handler, and another client got two replies in 2 s. |
| **The same, with 32 KiB reserved for each response in advance** | Chosen. At most 800 requests run ahead, and the other client kept at least 105 replies a second in that burst. |

Output buffers have their own limit. Closing the connection that exceeds it would hit whoever is downloading a large response just then,
so the one that has been blocked longest is closed instead. A request that is not pipelined, on a socket with room, touches neither limit.

One run each; the gateway and the clients shared two cores. The other client sends about 350 requests a second.

| Clients that do not read | Before | Now: peak resident memory, and the other client's failures |
|---|---|---|
| 500 × 64 requests over 10 s | Exit after 5 s | 294 MiB, none |
| 8,000 × 8 over 18 s | Exit after 8 s | 469 MiB, none |
| 8,000 × 8 at once | 3 s of overload | 635 MiB, 5 in 4 s of overload |

Socket buffers on loopback can hold all 64 responses. The gateway then cannot know that nobody reads, and computes them all: 3 s of overload.

## A gateway that stayed on one core

On eight cores, a gateway served 332,000 hits/s after a long warm-up, but only 66,000 when the load returned after a pause. The policy moved the connections to a second loop. At its next decision the main loop was idle,
and the second loop's latest measurement still predated the move, so it moved them back, indefinitely. It now skips one decision after each change. On three cores of a shared machine, three such rounds of 3 s
gave 47,000 to 53,000 hits/s on 1.06 cores before, and 88,000 to 105,000 on 2.2 to 2.4 cores after, the ramp included.
