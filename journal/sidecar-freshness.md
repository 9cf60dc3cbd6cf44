# What the sidecar may cache, and how it notices a restart

Release 0.1.0 cached every successful response on a listed path. Four things made those responses stale: no input was tracked at
all, the application was redeployed without its sidecar, the response or its credentials had expired, or the response was a fallback
after the sidecar itself had refused an outbound request. Timings are from a shared 32-core machine, and rough.

## Noticing a restart

| Option | Result |
|---|---|
| Keep an idle connection, and watch for its close | Not built. Servers close idle connections themselves, and a silent connection blocks a single-threaded server or a synchronous Gunicorn worker. |
| Poll a version header | Not built. It needs the application's help, so the default would stay wrong. |
| Poll `/proc/net/tcp` and `tcp6` for the listener's inode | 30 ms per poll with `cat`, and 5.5 ms when reading only the first 600 bytes of each, because the kernel walks its table of established connections. |
| `sock_diag` dump of the listeners on one port | 0.12 ms per query from Python. **Chosen**, every 20 ms on its own thread. |

An exact `sock_diag` lookup would be cheaper still, but returns one socket of an `SO_REUSEPORT` group, and so can miss the exit of the old
process in an overlapping deploy. The dump also gives readiness with no request to the application. It misses a reload that keeps
the socket.

## Noticing a reload

Gunicorn and Node's `cluster` replace workers behind an open socket, and the old code's output stayed cached.

| Option | Result |
|---|---|
| Tie a result to the connection that produced it | Not built. A synchronous Gunicorn worker closes every connection. |
| Watch only the known workers for their exit | Not built. A replacement that starts after the rescan is never watched. |
| Read `/proc/PID/task/TID/children` of each holder | Not built. It needs a kernel option, and misses the children of a master that the sidecar may not inspect. |
| **List `/proc`, and inspect the descriptors of new processes** | Chosen. With 513 processes, a listing every 20 ms put the monitor at 7.2% of a core, so between reloads it lists every 100 ms. |

The price is that a sidecar which cannot see the processes caches nothing. After each of three `SIGHUP`s to a real Gunicorn, a read 1 s later had the new output.

## Queries that the sidecar does not see

A declaration said nothing about the query's outcome or session, so a fallback was cached, and another `search_path` tracked the wrong table.
Running the query in the sidecar would remove all trust, but also the application's driver and ORM. A PostgreSQL wire proxy would keep both, and
is a product of its own. Neither was built. The application now confirms each declaration with its session's fingerprint, which it can fetch only
on a working connection. That costs a miss one statement and one loopback request. Without it the response is not cached.

## Late surplus bytes

Bytes that arrive after the next request has left cannot be told from its response, and no waiting time is long enough. Only a new connection
or an identifier in the response proves which request a response belongs to, so a connection is reused only while responses echo `Pulse-Context`.
A 200 B miss took 252 to 304 µs with the echo and 313 to 399 µs without (`ECHO=off benchmarks/scripts/sidecar/run.sh`, two cores, three rounds).

## RFC 9111

Checked with `http-tests/cache-tests` 0.4.6 against a real sidecar and the suite's origin server.

| | 0.1.0 | Now |
|---|--:|--:|
| Required cases passed, of 177 | 94 | 149 |
| of which `Expires`, of 15 | 0 | 15 |
| Optimal cases passed, of 151 | 94 | 95 |

The suite needs three adjustments. Its request counter `Req-Num` differs in every request, and every header is in the key, so it was sent
as `X-Request-Id`; listing it in `ignored_headers` hid it from the origin and failed 122 cases as retries. Its set-up check that
caching headers are forwarded unchanged was skipped for those that the sidecar removes. And `audit_sample_rate` was 0: the origin
numbers its responses, so the audit stopped all caching in one run of 0.1.0, which then passed every `Expires` case by accident.

The 28 others: revalidation, ranges and stale responses (14), `Age` and `Date` on a hit (7), headers that are removed, refused or prevent
caching (5), a CDN directive that is laxer than `Cache-Control` (1), and one case on interim responses that did not run for lack of a Node.js package. The suite found one omission: `CDN-Cache-Control: private` was removed but not obeyed.

`Cookie` is treated almost like `Authorization`, although the RFC does not ask for it: a session expires with no write, just as a token does.
Netty's date parser was rejected because it follows the lenient cookie grammar.

## Failover

The first plan was to send `GO_AWAY` while the application is down. But a closed link drops everything cached over it and makes writes
wait for a lease, which one slow route of a single-threaded application would then cause again and again. Instead the sidecar answers
"the application is down", which is safe to retry even for a write, and the caller avoids that peer for 200 ms. Without that pause a call
could alternate between two dead instances of three, since the router excludes only the last one. Requests that
a paused application has already received are not retried, because a request that hangs one instance would hang them all.

One faulty route broke the others because bytes after a response stayed in the decoder, and became the start of the next response on
that connection. Such a connection is now closed.

## What real processes showed

With two Node.js applications behind sidecars, the first read after each of 30 restarts had the new output, and a paused application
was unready after 1.6 s. Three things needed another change:

- **One read in about 2,000 failed across a `SIGKILL`.** Its only retry had connected just before the exiting process closed its
  listener. With a second retry after 50 ms, none of 27,216 reads failed across 41 kills.
- **The monitor used 2.1% of a core.** Querying only the address family that has the listener made that 1.6%. It is still the sidecar's
  largest known idle cost; an exact lookup between rarer dumps would be the next step.
- **A write to a `constant` path took 344 to 2,856 µs, against 161 to 284 µs for a miss** (`benchmarks/scripts/sidecar/run.sh`, three
  cores, 200 B), because each scanned the cache for its target. The scan now runs only if the target's hash bucket was read since.
  Writes then took 256 to 289 µs, misses 278 to 295 µs, and two nginx hops 315 to 405 µs. The first round's 1 MiB miss took 8 to 10 ms in both
  runs, against 1.4 to 2.1 ms later; the warm-up was cut to 4 s, and the cause was not isolated.
