# gRPC

## The problem

Deep call chains mostly speak gRPC, and no part of the product could forward it. The aim was to cache such chains with unchanged `.proto`
files and stubs, in Java and behind the sidecar, without a second implementation of keys, tracing or admission, and without new detectors.

## One entry point

`Outcomes.fetchOutcome` was already neutral about the protocol: it takes an endpoint, a key, a timeout and a trace context, and it traces,
looks up, admits and coalesces. `GrpcEntry` calls it for both the Java server and the sidecar, so the planned `RequestGateway` class would
have been a rename. The other shared parts:

| Concern | The one implementation |
|---|---|
| Key | The bytes of an `HttpMessage`, with every header that the application sees |
| Tracing | `Messages`: the same header list leaves the key and becomes the call's trace context |
| Identity | Metadata is in the key. In Java the application's interceptors run inside the checked run; in the sidecar, `ResponsePolicy` applies HTTP's rule for credentials. The gateway's authenticator stays a feature of the service API. |
| The sidecar's declarations | `ResponsePolicy`, `ContextResolver` and `RequestContexts.awaitResponse`, each extracted from the HTTP path |
| A node inside an application | `EmbeddedInstance`, extracted from the Spring starter |

## How a call travels

These options were compared on paper; only the third was built.

| Option | Assessment |
|---|---|
| Every call on links, with metadata, cancellation and stream frames | It needs a new wire format, flow control per stream, and a gate for rolling upgrades. Streams and writes gain nothing from a link. |
| Every unary call on links, as HTTP does | A proxy cannot tell a unary call from a server stream, because both send one message and half-close. Writes would lose their exact deadline and cancellation. |
| **Only cacheable calls on links; all else stays gRPC** | No frame changes. Writes and streams are transparent by construction. A plain call inside a cached method prevents the save. |

A write needs no context of its own, because the store's `put` and the PostgreSQL barrier return only after the invalidation. The price is
that writes get none of the cluster's routing or admission, and that a sidecar needs the callee's `address`.

The link message is the HTTP/2 exchange as an `HttpMessage`, with trailers as `~name` lines. gRPC-Web's trailer frame would have made every
hit scan the body. Each method is its own endpoint, so that one failed audit or one overloaded method does not affect the others.

**A call that a link cannot carry exactly is repeated as plain gRPC.** The method has no side effects, so that is legal. This one rule
replaces a copy of each transport's size checks and error texts, and covers a callee that lacks the endpoint. A timeout is not repeated,
because that would triple the load of an overloaded callee; hence the limit of `request_timeout`.

## Cancellation

At first a cancellation ended only the caller's call, because a run may serve several callers. So a method that waits for its cancellation,
or hedged calls, kept working for up to one `request_timeout`. Now a `CANCEL` frame names a read, and the callee answers it at once, so
every request still has exactly one response.

| Option | Assessment |
|---|---|
| Each request refers to its shared work, with a count of its awaiting requests | Immediate, but every miss maintains the count, also for the coalescer's late reads, which move between executions. |
| **`CancellationMonitor` polls the work that can be cancelled, at each tick** | Up to 20 ms at the caller and 20 ms at the callee. Other misses pay one map entry on their link. A client's departure is the `hasClosed` that admission already polls, for HTTP and gRPC. |
| Cancelling every handler's calls | An application that ignores cancellation would see failures that it does not see without the cache. |

A run is cancellable only if its integration asks for that with `whenCancelled`. Both gRPC servers do. The application then passes the
cancellation on to its own calls, as it does without the cache. The HTTP sidecar does not ask: HTTP/1.1 cannot tell a departed client from a
half-closed connection, most applications keep working after a close, and a page that every client abandons would never become cached.

Safety: the only new outcome is an unsaved failure, which a timeout could already produce at any time. A cancelled run's output is replaced
by that failure on the event loop, before the save, so a partial response is never shared. Reads that arrive after the cancellation get the
next execution. That is also why a method may now call `isCancelled()`: a run that can have seen `true` is not saved.

## Java: wrapped builders instead of bare interceptors

A `ServerInterceptor` sees a method's handler only when a call arrives on the port, and it cannot see the server's other interceptors. A call
on a link would skip authorization. Forwarding each link call to the local port, as the Spring starter does, would make a miss cost a link
plus a whole gRPC call. So `wrapServer` records services, interceptors and limits, and a link call runs them without a transport. What the
builder had before the wrap was invisible, so an authorizing interceptor on it was skipped on links, and a channel's interceptor lost its metadata. A warning
in the manual is no fix for that. `PulseGrpc` now creates both builders itself (`newServerBuilder`, `newChannelBuilder`), at the cost of Netty's own options.

`wrapChannel` has a second reason. The checks must know that a stub's calls are tracked, and cannot look inside a `ManagedChannel`. The
wrapper consists of final fields, so the existing rule for containers accepts a stub exactly if it leads to a `CallRouter`.

Generated messages lie in the application's packages, but assign their own fields (memoized sizes, decoded strings), which the checks refuse
on any shared instance. Deriving `trusted_calls` from the descriptors would have trusted shared builders too, and missed the messages of
callees. Instead an allowlist entry can cover the direct subtypes of a class, and those are not instrumented.

## Spring Boot: a separate starter that recognizes Boot's own builders

Spring Boot builds the server and the channels from its properties, in classes that are not public, so `PulseGrpc`'s builders cannot replace
them without a second copy of its TLS and target settings. A global client interceptor cannot be the cache either: it does not learn the
channel's name, a channel's own interceptors run after it, and the checks cannot look inside a `ManagedChannel`.

Boot gives each service its interceptors before it adds the service to the builder, so the starter wraps the finished definition. For a
channel it collects the interceptors that Boot selects, and puts them in front of the router. What remains invisible is a customizer's
`builder.intercept`, so any customizer bean turns that side's cache off. It is a separate module because Boot's gRPC jars configure
themselves in every application that has them. Two things failed: `PulseGrpc` needed the shaded Netty in order to be loaded, which Boot does not bring, and Spring's
composite exception handler holds an array, which the checks refuse in a shared object (found by reading them).

Repositories are not tracked in a gRPC method, because the HTTP starter's scopes and thread keys belong to another profile of the checks.

## The sidecar: Netty's HTTP/2, not grpc-java

The sidecar is on the class path of every launched process, so grpc-java there would be visible to all applications. Frames also keep
compressed bytes and unknown metadata as they are. The authority selects the callee, because health checks and reflection have the same
service name everywhere. Without protobuf the sidecar cannot read `idempotency_level`, so its methods are listed. A descriptor set
in the cluster file was rejected: every caller's host would need the same file, and its parser would be on the class path of every
application. The manual has a command that derives the list instead.

### Memory of streams

Flow control bounds one unread stream at about 320 KiB, and a connection may have 1,024. A limit on the number of streams that is safe in the
worst case would be about 200 with a heap of 512 MiB, although idle streams hold almost nothing. Smaller windows would slow every large message.
`StreamBudget` therefore counts the bytes that each stream really holds, and resets the largest above the limit. It copies each `DATA` frame,
because a slice retains up to 256 KiB of its socket read. The first test waited in vain for the client to report those resets: grpc-java
reports a status only after the application has read the earlier data.

### TLS

The gateway's contexts gain ALPN on first use. Netty's codec sends its settings at once, which would be plaintext while a port accepts both,
so the server adds the codec only after the first decrypted bytes. The same handler times out the handshake.

## What the tests found

`TransparencyTest` compares six routes with plain gRPC. The first run showed two differences:

- grpc-java sends a status message with a leading space, which Netty's header validation refused. The call failed as "the application is
  down". The proxy no longer validates, and the link format escapes the space.
- grpc-java reports a message that exceeds the limit only after decompression as `UNKNOWN`. Through a link it is `RESOURCE_EXHAUSTED`,
  because the link carries it uncompressed. That difference stays.

Reading the code again found that a method's `Error` could leave a call open, and that one connection to an application with a limit of 100
streams would let long streams starve cached calls.

All 21 applicable cases of grpc-java's interoperability client 1.79.0 pass directly, through an entry sidecar and through a caller's sidecar
(`integrations/grpc/interop/run.sh`).

`examples/grpc/run.sh --check` found no stale read in two runs of about 20,000 and 10,000 reads with 645 writes each, under two pauses and four
crashes. The check can fail: with the pricing service marked `constant` and sending `pulse-context: none`, 84 of its first 121 reads were stale.

## Measurements

All runs used 4 cores of a busy 32-core machine, shared with the load generator, so the rates are only indicative.

**One call in Java** (`run.sh --call-benchmark`, rounds 3 to 5, plain and miss alternating). CPU time covers the caller and the callee.

| Response | Threads | Plain, µs of CPU | Miss | Hit | Miss over plain: CPU | Time per call |
|---|--:|--:|--:|--:|--:|--:|
| 100 B | 1 | 367 to 394 | 188 to 206 | 2.5 to 2.8 | 0.51 to 0.53 | 0.51 to 0.56 |
| 100 B | 8 | 118 to 173 | 55 to 59 | 2.6 to 2.7 | 0.32 to 0.50 | 0.46 to 0.69 |
| 1 MiB | 1 | 1,104 to 2,317 | 1,271 to 2,688 | 118 to 179 | 1.11 to 1.48 | 1.30 to 1.72 |
| 1 MiB | 8 | 1,845 to 2,480 | 2,017 to 2,843 | 182 to 210 | 1.09 to 1.15 | 1.77 to 1.91 |

A small miss is cheaper than a plain call with grpc-java's default executor. A miss of 1 MiB does not meet the goal of 1.3 times in elapsed
time. It was not profiled. The suspects are the copy from the serialized message into the `HttpMessage`, the single event loop that carries
all bytes, and the serial collector's copies of results that the cache retains.

**The chain** (`run.sh --baseline` and `--benchmark`: 32 clients, 85% reads and 15% price changes over the same skewed products). The
baseline has no sidecars and no wrapped channels, and reads the same store and database without caching.

| Run | Plain, requests/s | Cached | Plain, µs of CPU | Cached |
|---|--:|--:|--:|--:|
| Seconds 50 to 60 of a first pair | 1,257 | 2,602 | 2,344 | 1,222 |
| Seconds 100 to 125 of a second pair | 1,467 | 2,953 | 1,942 | 989 |
| Seconds 125 to 150 of that pair | 1,880 | 2,778 | 1,455 | 1,046 |

That is 1.5 to 2.1 times, and misses the goal of 3. A wrong guess was that one minute would warm it up: eight JVMs compile on four cores
for more than 75 s, and the baseline was still rising at the end. A third pair was not run. The workload also limits the gain, since each key
is written in 15% of its requests: those writes pass two more proxy hops than in the baseline, and at least 15% of the reads miss. The
next step is a profile of each process, on more cores.

### The chain on six exclusive cores

One more pair, cached first, with the load generator on the same cores. It preceded `StreamBudget`'s copy of each frame.

| Seconds | Plain, requests/s | Cached | Ratio | Plain, µs of CPU | Cached |
|---|--:|--:|--:|--:|--:|
| 0 to 25 | 544 | 761 | 1.4 | 9,196 | 6,944 |
| 25 to 50 | 1,365 | 2,753 | 2.0 | 3,078 | 1,888 |
| 50 to 75 | 1,826 | 6,542 | 3.6 | 1,864 | 559 |
| 75 to 100 | 1,822 | 6,375 | 3.5 | 1,725 | 540 |
| 100 to 125 | 1,815 | 6,898 | 3.8 | 1,731 | 526 |
| 125 to 150 | 1,811 | 7,449 | 4.1 | 1,728 | 458 |

No code change caused this gain; the earlier pairs probably still measured the compilers. Both sides are now limited by the one thread of the Node.js
storefront (86% and 95% of a core), which with the cache still handles every write and miss. Three alternating pairs remain to be run.

### A miss of 1 MiB

A profile and a shortened copy of the benchmark (rounds 4 to 6 of 2 s, six exclusive cores, one run of each variant) found two causes.
The serial collector was a wrong guess: it took 5% of the event loops' CPU time.

| Variant | 1 thread: misses/s | Time over plain | 8 threads: misses/s | Time over plain |
|---|--:|--:|--:|--:|
| Before | 280 to 332 | 1.64 to 1.69 | 369 to 429 | 2.97 to 3.31 |
| `FrameCumulator` | 339 to 345 | 1.36 to 1.45 | 413 to 642 | 2.16 to 3.40 |
| Also a poll of `ResponsePacer` every 0.1 ms | 266 to 446 | 1.22 to 1.55 | 638 to 725 | 1.79 to 2.09 |

The receiver merged a large frame's reads by doubling one buffer, and Netty pools no buffer above 1 MiB, so it zeroed and faulted in 2 MiB for
each response. The sender looked at a backlogged link once per millisecond, so the link was idle for much of each response. The pacer now polls
every 0.1 ms, but only during the first 3 ms of a backlog, so that a stalled link costs no more than before; the table has the constant interval.

The goal of 1.3 is still missed. The callee's event loop serializes the message, copies it into the `HttpMessage`, and copies that into an
unpooled direct buffer, whereas plain gRPC copies once, on one thread per call. Writing the payload from pooled slices is the next step.
