# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. A later entry may replace an earlier
one's design; `docs/` describes today's product. [`bugs/`](bugs) has one record for each bug. The testers, reviewers and developers that the entries mention were models.

## Correctness by construction

- [The content of the allowlist](allowlist.md)
- [Checking cached code at run time](checked-runs.md)
- [Checking a type once](encoded-state.md)
- [Row stamps](row-stamps.md)
- [Values that two versions share](row-evolution.md)
- [Which processes belong to one deployment](deployment-identity.md)
- [Cache overrides and audit failures are a row of the store](cache-state-in-store.md)
- [Failing closed when a sync record is missing](trusting-a-disk.md)
- [Rows that their table's count does not route](unrouted-rows.md)
- [The sidecar's application declares its version](sidecar-version.md)
- [Roles, reloads and store copies without a poll](postgres-closed-set.md)
- [What the correctness fixes cost](correctness-cost.md)
- [The Spring starter accepts a closed set](spring-closed-set.md)
- [What the closed set removed and cost](closed-set-result.md)
- [What permitted libraries can reach](library-reach.md)
- [Checking each use of a library, and what an expiry permits](checks-each-use.md)
- [Builds of untyped rows](row-builds.md)
- [Which changes of rows no check can see](row-check-limits.md)
- [One history per shard](one-history-per-shard.md)
- [Changes that PostgreSQL reports to no other session](postgres-unnoticed-changes.md)

## Protocol and cache

- [Where the protocol departs from its starting design](protocol-changes.md)
- [Storing the dependency graph](dependency-storage.md)
- [Hot-item fan-out: grants, key versions, and the hybrid](hot-item-fan-out.md)
- [Early cutoff](early-cutoff.md)
- [The cost of leases](lease-cost.md)
- [Keeping results through a stall](keeping-results.md)
- [Results that survive a failure](surviving-failures.md)
- [Verifying results that outlast their lease](verifying-suspension.md)
- [A slow inner instance](slow-holders.md)
- [Barriers without a log entry](unlogged-barriers.md)
- [Reads that wait for a run that cannot be saved](coalescing-delay.md)
- [Not saving what is never reused](adaptive-admission.md)
- [A manager that has thrown](fail-stop.md)
- [Identity in the cache key](identity.md)
- [Live audit and shadow mode](audit-and-shadow-mode.md)
- [Short leases](short-leases.md)
- [Faults whose cost does not grow with the edges](scanning-results.md)
- [Serving suspended results under a second lease](secondary-leases.md)
- [Proving that a holder has exited](exit-witness.md)
- [Three ways to soften the misses after an instance's exit](reads-after-an-exit.md)

## Routing and overload

- [Routing by the store's partitions](routing-by-partition.md)
- [The routing subset size](routing-subset-size.md)
- [Key ranges that survive a change of membership](key-ranges.md)
- [Migrating from one of two instances](draining.md)
- [Moving keys away from a slow host](slow-hosts.md)
- [A few saturated hosts](saturated-hosts.md)
- [Admission control](overload.md)
- [Admission beside a few slow hosts](slow-minority.md)
- [What admission takes for overload](admission-signals.md)
- [A limit for one overloaded endpoint](endpoint-limit.md)
- [The brownout on 45 machines](brownout.md)
- [Reproducing the collapse in the simulation](collapse-simulation.md)
- [Criticality, and overload that costs only the excess](criticality.md)
- [Critical work passes a backlog of reads](critical-work-first.md)
- [One limiter, relative to each endpoint's own latency](one-limiter.md)
- [Overdue requests during a recovery](overdue-requests.md)

## Zones and health

- [Measuring the loss of a zone](zones.md)
- [Routing within zones](zone-routing.md)
- [A load balancer with home zones](entry-tier.md)
- [One rule for slow instances and zones](health-model.md)
- [When a gateway leaves its load balancer](readiness.md)
- [Taking back a cold process](harmless-return.md)
- [A returning zone gets what it proves](zone-return.md)
- [What the recovery from a fault waits for](zone-recovery-traced.md)
- [Moving a zone's leaders](zone-failover.md)
- [Zone faults on the storefront, measured before and after the zone changes](zone-faults-measured.md)
- [Why the healthy zones stalled](zone-fault-timelines.md)

## The holiday peak

- [What limits the holiday peak](holiday-capacity.md)
- [A tenth of the holiday peak on 45 machines](holiday-tenth.md)
- [The holiday peak on 450 machines](holiday-full-size.md)
- [A tenth of the holiday peak on slow hosts](slow-fleet.md)

## Leader failover

- [Elections under congestion](elections-under-congestion.md)
- [Replacing a store leader sooner](leader-failover.md)
- [One leader search per process](leader-search.md)
- [The cost of a new leader's first second](leader-takeover.md)
- [Warming up the leader's code](leader-warm-up.md)
- [What a new leader does per key](bulk-reclaim.md)
- [Waiting for a shard without a leader](shard-outage-wait.md)
- [A failover without suspensions](failover-without-suspension.md)
- [One shard among a hundred](narrow-shard-outages.md)
- [Which follower succeeds a leader](successor-order.md)
- [A leader on a slow host](saturated-leader.md)
- [Where a failover's time goes, and extending the old leases](lease-extension.md)

## Store and replication

- [Choosing the Raft library](raft-library.md)
- [Recovering a replica whose disk cannot be trusted](replica-recovery.md)
- [Keeping a replica within its heap, and its files readable](replica-memory.md)
- [The cost of a log entry](replication-commit-path.md)
- [The store's write path](store-writes.md)
- [Deduplicating store writes](store-deduplication.md)
- [Stalls and overload at a store leader](store-tail-latency.md)
- [Isolating update and initial value functions](update-isolation.md)
- [Paged reads](paged-reads.md)
- [Backup and restore](backup.md)
- [Resharding](resharding.md)
- [Restarting a replica while others are down](restart-with-a-majority.md)
- [Growing a shard from three replicas to five](adding-replicas.md)
- [Commits at a round trip of 3 ms](pipelined-commits.md)

## Speed

- [Where a request's CPU time goes](roofline.md)
- [The CPU time of a miss](miss-cpu.md)
- [The baseline](baseline.md)
- [The cost of a hit through the API](in-process-hit.md)
- [Which thread carries a handler](handler-scheduling.md)
- [Links: flushes, clock and TLS provider](links.md)
- [Batching a link's writes](write-batching.md)
- [Fewer packets between hosts](packets.md)
- [Fewer wake-ups and log entries on real machines](paced-polls.md)
- [The CPU time of a request in lightly loaded JVMs](request-cpu.md)
- [HTTP server](http-server.md)
- [Many event loops on few cores](core-sharing.md)
- [JVM settings for 100 processes on one machine](jvm-settings.md)
- [Requests before the optimizing compiler](cold-start.md)
- [Collector pauses](collector-pauses.md)
- [Calls and frames per request at full size](mesh-cost.md)
- [Scaling to many machines](scaling.md)
- [Placing processes on hosts](placement.md)
- [Goodput with the default codec](default-codec-goodput.md)
- [Encoding and decoding plain types without Jackson](compiled-json.md)
- [A faster default codec from libraries](codec-libraries.md)
- [Goodput with library codecs](library-codec-goodput.md)
- [The final figures](final-figures.md)
- [Figures of earlier builds](earlier-figures.md)

## PostgreSQL, Spring, gRPC and the sidecar

- [PostgreSQL as the source of truth](postgresql.md)
- [One cluster per database, and what happens when it is down](postgresql-outage.md)
- [Deriving the dependencies of SQL](sql-derivation.md)
- [Inputs that the SQL derivation missed](sql-tracking-gaps.md)
- [The cost of a tracked miss and write](sql-tracking-cost.md)
- [The floor of a tracked write and miss, and four redesigns](postgres-write-floor.md)
- [One poller for each database](postgres-shared-poll.md)
- [Composite keys in PostgreSQL](postgres-composite-keys.md)
- [The storefront on PostgreSQL](postgres-storefront.md)
- [Where the Spring starter caches](spring.md)
- [How the Spring starter finds a method's inputs](spring-inputs.md)
- [What the Spring starter costs](spring-cost.md)
- [Sidecar](sidecar.md)
- [What the sidecar may cache, and how it notices a restart](sidecar-freshness.md)
- [gRPC](grpc.md)

## Operations and structure

- [Rolling upgrades](rolling-upgrades.md)
- [Turning TLS on by rolling restarts](rolling-tls.md)
- [Cluster files and the local launcher](launcher.md)
- [What a production process loads](packaging.md)
- [Module and package boundaries](module-boundaries.md)
- [Splitting the protocol and Spring packages](package-split.md)
- [Dashboard and hot keys](dashboard.md)
- [Dashboard figures that are true](dashboard-figures.md)
- [Ordinary container and proxy situations](containers.md)
- [Kubernetes: start-up, DNS, the image and the chart](kubernetes.md)
- [One memory plan per process](memory-plan.md)

## Verification and benchmarks

- [Finding protocol bugs by simulation](simulator.md)
- [Making the Spin model exhaustive](spin-model.md)
- [Checker design](checker.md)
- [An independent check of the promises](independent-check.md)
- [Faults against real processes](fault-campaign.md)
- [How the benchmark measures](benchmark-method.md)
- [The goodput search](goodput-search.md)
- [A harness for a run that can be made only once](multihost-harness.md)
- [Simulating the real runtime at full size](scale-simulation.md)
- [The benchmark's codec](benchmark-codec.md)
- [Probing the closed set for wrong answers](closed-set-probes.md)
- [An independent check of rows, sidecar versions and PostgreSQL roles](data-path-check.md)
- [Checking upgrades, row stamps, sync records and deployments from outside](upgrade-and-identity-check.md)
- [Keeping the tests strict when the detectors were replaced](test-review-closed-set.md)
- [Restoring tests that had become less strict](restored-tests.md)
- [An independent check of short leases, witnesses and majority restarts](short-lease-and-quorum-check.md)
- [An independent check of zones, surges and shared polls](zones-and-shared-poll-check.md)
- [An independent check of ranked work, narrow outages and the Raft adapter](final-check.md)
- [An independent check of secondary leases, upgrades and connectors](secondary-leases-check.md)
- [Following the manual as a first-time user](newcomer-test.md)
- [Which narrowed promises are restored](narrowed-promises.md)
- [A second reader of the tests that R25 and R26 changed](review-of-suspension-tests.md)
- [Review of the tests of foreign disks](test-review-disks.md)
- [Review of the tests of migrations and the sidecar's audit](test-review-migrations-and-audit.md)
- [A soak at the smallest heap](small-heap-soak.md)
