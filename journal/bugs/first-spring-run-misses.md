# The first Spring run that reads a collection or a client is not cached

**Problem.** `run_postgres.py spring --load-factor 0.4` on 4 cores left 919 to 1,820 requests without a response for 20 s in its warm-up, in four of
four runs. The previous release left 0, 0 and 36. Other builds shared the cores in all of these runs.

**Wrong guesses.** The first commits pass `CommitGuard.excludeCopies`, and each session now reads `pg_settings`. Of 1,637 CPU samples of a gateway,
4 and 1 were in these. The profiles of both releases were flat and alike. Thread dumps showed about 500 requests blocked on the monitor in
Tomcat's `ConnectionHandler.register`, whose successor waits behind every runnable virtual thread. So under CPU overload, the slowest
request takes about as long as the overload.

**One cause.** Each instance logged that its first result had "read another cache". `BoundCollections` creates a Caffeine map in its static
initializer, and an application without a `@ConfigurationProperties` bean initialized it inside a run, where the hook took `asMap` for the application's
read. An uncacheable run tracks no query. So the check's readiness request no longer attached the instance to the database, and that
happened under the full load instead.

**Fix.** The class is initialized at start-up. Test: `FirstRunTest`, which needs a JVM and a package of its own.

**Still open.** With the fix, the instances are attached before the load, but two runs still left 562 and 182 requests without a response. The
previous release left 12 in a run between them. Both releases saturate 4 shared cores in this warm-up, and the remaining difference has no
known cause. No run had a stale read or a lost write. Nothing was measured on idle cores.
