# The sidecar's application declares its version

## Problem

A cached response depends on the application's code, and on the application not having substituted a fallback. The sidecar inferred both.
It polled the listening sockets and the processes in `/proc`, sampled the processes behind a second proxy, confirmed slow responses by a second
run, and searched responses for request ids. Five bug records each added a case, and four tests still failed: old output for 20 to 100 ms
after every restart, old output for good behind a proxy, a fallback that repeats, and an encoded request id. None of these can be fixed
by observation, because the proxy sees the same traffic with and without the fault.

## Decision

The application sends `PUT /version/V` before new code serves, and marks each cacheable response with `Pulse-Cacheable: V`. Listed routes get no
tracing header. In a prototype, 0 of 25,672 concurrent reads were stale across 200 changes of code within one process, with 96% hits and a
median declaration of 3 ms. The cost is that an application has no hits until it does both, and that its logs lack trace ids on those routes.

## How a restarted sidecar learns the version

These options were compared by argument, not measured.

| Option | Result |
|---|---|
| Adopt the first marker that arrives | Wrong. If an old worker answers first and then exits, its responses are hits for good, and no request reaches the new worker. |
| Ask the application, or ask it to declare again | Wrong in the same way: the old worker may answer. |
| Each worker renews its declaration every second | Correct within the renewal period, but a PHP or CGI application has no timer. |
| A local file | Correct, but a container loses it at exactly the restart that matters, unless the operator mounts a volume. |
| Every response depends on a version row in the store | Correct, and the write barrier would do the revocation. But every result would gain a dependency on one shard, whose outage would end all hits. |
| **A row in the store that is read once at the start** | Chosen. The declaration is acknowledged only when the row is written, so the row is never older than the code that serves. |

The price is that new code cannot be declared while that row's shard is down, and one row for each instance id that has ever existed.

## Other choices

- **The same version also revokes.** Making it a no-op would keep hits when workers are recycled. But a restart also changes settings and
  the memory behind `constant` paths, and developers do not change `V` at each edit.
- **A declaration returns no earlier than one lease after the sidecar's start.** The new process knows nothing of its predecessor's grants,
  and a caller that cannot be reached serves them until then.
- **`sock_diag` stays** for `/readyz` and for the user check under TLS. Probing by connections would appear in the application's logs. It needs
  no shared process namespace, and no deploy depends on it.
- **The reason `unmarked_response` takes the wire code of `unobservable_application`,** so a process of the previous release can decode it.

## An input that bypasses the proxy

No rule in the sidecar can fix this. Take two applications that send the same marked response after the same tracked calls; one also reads a file. Until the file changes, the
sidecar gets the same bytes from both. It must hit for the first, so it hits for the second, and the change of the file sends it nothing. A repeated run would catch only inputs that differ on
every run, such as a random number, and the audit already samples that. Only the operating system sees the difference, and tracing an application's system calls cannot attribute
them to a request, nor see its memory. The bound is `trusted_result_lifetime`, and `ApplicationVersionTest.noticesAChangedFile` is the expected failure. This is an argument; nothing was built.
