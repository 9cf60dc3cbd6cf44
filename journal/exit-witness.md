# Proving that a holder has exited

## Problem

With [short leases](short-leases.md), a killed instance still delayed writes by 0.7 to 1.1 s. One kill every 10 s then leaves write p99 near 100 ms or above, and the target for the slowest write is 0.5 s.

## Safety argument

A grantor may drop the grants of an instance once two facts hold.

- **The instance serves nothing more.** A closed connection does not show that. The release of a `flock` by the kernel does: it happens when the last thread has exited. The file's name is random and known only from that instance,
  so a witness that finds the file is on the same host. A witness that finds none says nothing.
- **Nothing derived from it is servable.** Its edges died with it, so every caller must stop serving everything that it got from that instance, at every level. The list of callers must therefore be complete, so a link enters the file before its first
  grant. And `SUSPEND` needs an acknowledgement: Spin had already shown that retiring a link without one is stale.

Every step only adds a way to end the wait. If one is missing, the lease ends it.

## Options

| Question | Choice | Rejected, and why |
|---|---|---|
| Who proves the exit? | Any other instance on the host | The restarted process needs longer than the lease to start. A child process would need its own TLS and heap. An orchestrator reports an exit after about a second. |
| How? | `flock` through the foreign function API | `FileChannel.lock` is released when the process closes any descriptor of the file, or a thread is interrupted, which would be a false proof. `/proc` hides processes under `hidepid`, and reuses ids. |
| Where is the list of callers? | A mapped file in `/dev/shm` | Registering each link with the witness needs an acknowledgement before the first grant, so a paused witness would stop the instance's caching. It also loses the list when the witness restarts. |
| How does a caller confirm? | It suspends, and sends fences upwards | Revoking needs no new acknowledgement, but [losing those results](surviving-failures.md) is what made failures collapse. Waiting for the migration takes longer than the lease. |
| Which links get a fence? | Those with a change since their last fence, once per height | A fence on every link for every arriving fence grows with the number of paths. One fence for all heights deadlocks when services call each other in a cycle. |

## Measurements

`bin/simulate scale` with the storefront at scale 0.01 and 4,000 requests/s, `--key-share 0.2 --round-trip-ms 0.2 --real-time`, one seed. Four instances are killed 10 s apart, and each restarts after 6 s. Without faults, this
simulation's slow hosts give a read p99 of about 55 ms and a write p99 of about 80 ms. The first column is from an earlier commit, in which the restarted gateway also refused 1.2% of the requests. The other two differ only in the witness. The rows for single kills include the checkout probe, which the objective does not score.

| In ms | 4 s lease | 1.1 s lease | With witnesses |
|---|--:|--:|--:|
| Write p99 of the 40 s | 2,327 | 101 | 80 |
| Slowest write after the kill of `product_card` | 3,326 | 758 | 243 |
| Of `stock` | 3,490 | 889 | 627 |
| Of a gateway | 3,375 | 852 | 133 |
| Of `cart_view` | 3,506 | 958 | 140 |
| Slowest write of the scored stream | 3,555 | 979 | 252 |
| Read p99 of the 40 s | 141 | 68 | 77 |
| Read p99 in the second after the kill of `stock` | 81 | 136 | 852 |

**The price is an earlier burst of misses.** Without a witness, callers keep hitting for 0.7 s while their hottest entries migrate. With one, a third of a low service's entries are suspended at once, and most pages with them.
In a second run with tracing, the witness had all five confirmations 29 ms after the kill of `product_card`. After that of `stock` it had five of six within 63 ms, and the last after 838 ms, which is no sooner than the lease.
That caller's event loop was probably saturated by the misses; this was not traced. So the slowest write does not always meet 0.5 s, and read p99 misses 50 ms. Witnesses stay on, because the slowest write fell after each of the four kills.

On real processes, `ticket-sales.yaml` at scale 0.25 with two instances per service and 600 requests/s, on four shared cores, in one run. The slowest write before any fault took 167 ms. All 43,989 replies were checked, with no violation.

| Fault | Slowest write, ms |
|---|--:|
| Kill of a gateway, which is the first use of this code in each JVM | 461 |
| Kill of `seats`, `seat_map` and `event_view`, 8 s apart | 221, 101, 62 |
| Pause of the remaining `seat_map`, for which only the lease helps | 1,098 |

The run's overlay was careless: that pause left the service without an instance, so its reads timed out.

## Limits

- A witness must be listed in the cluster file with the same host, and share `/dev/shm` and the user. Separate containers and instances found by DNS have none, and neither has a machine that is lost as a whole.
- An instance keeps its first witness. If that one is removed for good, the instance has none until it restarts.
- One caller that is dead or silent too, at any level, makes the writes wait for the lease. So does a cycle through the killed instance.
- A killed store leader needs no witness: its followers probe it, and its holders retire their links.
