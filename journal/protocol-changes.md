# Where the protocol departs from its starting design

The starting design had rules R1 to R13 and a sketch of early cutoff. Writing them as code showed the
following gaps. Unless a figure is given, the change came from reasoning and not from a measurement.

## One number replaces the handover record and the lease-settings record

The design had a leader commit its lease settings, and separately a handover record that only the very next
term may use. Both answer one question: how long must the next leader delay writes? The log now holds that
time. A leader commits `max(inherited, own)` before it serves, its own once the inherited wait has ended, and
0 after a handover.

The "very next term" condition is then unnecessary. A leader in between that served anything committed a
record first, and every later leader has that record. A transfer that takes two elections no longer costs a
2 s write stall.

The wait is `lease_duration / (1 - drift)` and not `lease_duration * (1 + drift)`. The lease conversion assumes
that a clock may run at `1 - drift` of another's rate, and the inverse of that is 0.01% longer.

## Coalescing needs a bound on the wait

R11 said that a late read "shares the next" execution. Taken literally, a read that arrives behind a stalled
execution stalls with it, and the regression case in which B must be able to finish before a stalled A
deadlocks. It also compounds: each of the 13 coalescers on a seven-deep path may double the latency of an
unsaved read. The next execution now starts after 50 ms. A fixed delay would run a 5 s handler 100 times
under steady arrivals, so the delay doubles with each concurrent execution, which gives about seven.

A nondeterministic endpoint would make every late read wait for an outcome that it may not use. The coalescer
remembers such endpoints and does not queue their reads.

## The first clock sample is the worst one

A holder sends `CLOCK` when it opens a link, so the sample waits for the TCP and TLS handshakes. Every deadline
converted with it is short by that time, and on a cold JVM the link would be late from its first `LEASE`.
The holder now samples again on its first `LEASE`, and the grantor keeps whichever sample gives the latest
deadlines. That is safe because each sample alone is a valid bound.

## Lateness scales with the grantor's lease

With mixed settings, a holder with a 500 ms `link_timeout` would find a grantor that renews every 500 ms late
in each interval, and a holder with a 1 s timeout would notice a 1 s lease only when it lapsed. The timeout is
applied as a share of the grantor's `lease_duration`.

## An expiry travels on two clocks

`expireAt(midnight)` as a wall-clock instant lets a gateway whose clock is behind serve a promotion that the
promotions service has already ended. The expiry is also converted to each holder's monotonic clock, like a
lease, and whichever passes first wins.

## An origin has one result per key, even while it is revoked

An evicted key's result stays in the index until it is freed, and reads of the key are unsaved meanwhile. The
alternative is a list of results per key for barriers to join. The case lasts one round trip, so the list is not
worth its code.

## Early cutoff has two unstated conditions

A model-made review during model checking found both. A probed batch must be one atomic log record, or a
leader that dies between two records leaves a value that no survivor was probed with. And a `KEEP` does not
name its probe, so a late one from an abandoned write could answer the next. A second probe on an unanswered
result therefore revokes it.

The design re-runs every single-dependency dependent. The hot item has 60,000 of those under one entry, about
1.2 s of handler time inside one write, so re-runs are limited to 16 per entry.
