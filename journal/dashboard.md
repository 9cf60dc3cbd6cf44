# Dashboard and hot keys

An operator needs one view of 45 services. The counters existed per process, but nothing aggregated them, and no process knew
which keys were hot. All figures come from a shared 32-core machine.

## Source of the data

The dashboard scrapes `/metrics`. A JSON statistics route would have needed no parser, but would have been a second definition
of every figure; it was not built. Rates are computed per process before summing, so that a restart or an unreachable process
does not make a service's rate negative. Nothing is scraped while no page is open.

With 51 processes (`pullwick-peak.yaml --scale 0.00002 --min-instances 1 --rate-factor 100`), the first poll took 780 ms, later
ones 33 to 38 ms, and the document had 62 kB. Read p99 per 5 s was 22 to 25 ms before polling, 32 and 36 ms just after it began,
and then 12 to 22 ms, with no error. In an earlier run, with the cluster under `nice` beside a build and a browser, p99 reached
684 ms and 21 requests were refused around the first poll; the cause was not isolated. One poll contacts every process at once,
and 2,500 processes were not tried.

## Hot keys

The table runs on the store leader's event loop for every key of every barrier. An exact map is unbounded, and Space-Saving
needs a map and a heap update per key; neither was built. The choice is 1,024 buckets with a majority vote each and exponential
decay, which needs no timer and no allocation. In a plain timing loop, not JMH, one update took 21 to 23 ns for one repeated key
and 75 to 89 ns for 65,536 keys in rotation. In the unit test, a key written 100 times a second among 10,000 distinct keys a second
is estimated within 1%. The cost is that two hot keys in one bucket hide each other: among 20 keys of one shard, some pair
collides with probability 17%.

## What running it found

- **`pulse_late_links` was wrong.** The first page of the healthy 45-service cluster reported 27 of 146 leases as overdue, all in
  services that call the store. A link to a store follower never receives a lease, which is a reason to route elsewhere but no
  fault. The gauge now counts only links that have received a lease, and the next run showed 0 of 136.
- **Edges passed behind nodes.** With one curve per edge and staggered layers, `cart_view -> store_db` seemed to end at
  `promotions`. An edge now passes through a gap in each layer that it skips.
- **One alert per service** overflowed when one cause affected half the services. There is now one line per kind of alert.

Fan-out had been documented as invalidated grants per barrier, a mean that omits early cutoff's probes. `pulse_store_fan_out` is
a histogram of both.
