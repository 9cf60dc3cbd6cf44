# Spring: `Sinks.empty()` and Reactor's processors were untracked

Found while varying the case of a shared `Mono.cache`, on real processes. A result stayed a hit after a `Sinks.Empty` had completed
or a `ReplayProcessor` had got a new value.

**Cause.** The list of hot publishers in `Hook` lacked them.

**Fix.** It names every sink and processor of reactor-core that has state of its own.

**Test.** `FrameworkHolderTest`, whose case `signal` failed before the fix.

**Cost.** A method that subscribes to one that it did not create has no hits.
