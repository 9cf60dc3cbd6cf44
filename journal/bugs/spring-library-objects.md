# Spring: a result survived a change inside an object of a library

- **Found by:** two model testers, on real processes.
- **Symptom:** A hit survived a change of a shared `Calendar`, `ByteBuffer`, live map entry, value of an `ImmutableMultimap`, composed function or `FactoryBean` product.
  So did results of `Binder`, `getSystemProperties()`, a meter's count and a reloadable `MessageSource`.
- **Cause:** Snapshots entered only a list of containers. Every other object of a library counted by identity, so an unknown class failed open.
- **Fix:** The default is reversed. Only `VerifiedClasses` count by identity; the fields of all others are compared. If that is impossible, the result needs an
  expiry. A method with an expiry skips this comparison, so programs that followed the earlier advice keep their hits. The getters that expose
  changing state of verified classes need an expiry too, as do message sources whose bundles expire. Products of a `FactoryBean` count as beans.
- **Rejected:** Comparing all libraries left 60 of 61 ordinary methods without a hit, since repositories, meter registries and loggers lead to too much mutable
  state. Refusing every unverified object would take the hits of each method that holds an immutable one.
- **Test:** `LibraryObjectTest`
- **Cost:** With a mutable object of an unverified class and no expiry, a result is cached only at the callee, and not at all if each run changes that object. The
  [61 ordinary methods](spring-safe-code-misses.md) hit as before.

A comparison with ed118e66 used 32 shared objects of the JDK and of libraries on real processes. Eight were stale before, among them the clients of OpenFeature,
Togglz and Unleash (its fake), and none now. Of the 23 that nothing changed and that had hit at the caller, nine now hit only at the callee, such as libphonenumber and
a Markdown parser, and one has no hits. That run also showed hits of 45 ms with a large Bloom filter, since an atomic array counted as one part. Now each cell
counts. Snapshots also read the table of a `WeakHashMap` directly, because its iterator modifies it without the owner's lock.

Another model tester found stale hits behind `@Lazy` and hot-swappable proxies, whose targets snapshots now read. The verified packages also included data holders, such
as Spring Data's `Pair`, a DOM tree and `StaticMessageSource`, which are now compared. `StringBuffer`, which this fix had made comparable, needs an expiry. So does
a library's subclass of a collection that declares public methods: a snapshot called a synchronized `keySet()` and deadlocked. A missing bundle no longer counts as a file read.
That has a cost: a DOM tree whose reads fill its caches has no hits without an expiry, and a constant `Lazy` or SpEL context is cached only at the callee.

## Still open

Each has a test in `SpringKnownIssuesTest`.

- **Static state of a library** (`noticesChangedStaticStateOfLibrary`). No field of the application leads to it. Reporting the field reads of all libraries would
  compare all their state, as in the rejected attempt.
- **The configuration of a verified class** (`noticesChangedConfigurationOfFramework`), for the same reason. Recording only a logger's level like a property would end the
  hits at callers of every method that calls `isDebugEnabled()`.
- **A clock that a framework reads** (`doesNotCacheClockOfFramework`). Each query and each timer reads one, so counting these reads would end all caching. The known
  methods that return the time have hooks, Reactor's `Scheduler.now` among them. The test's case is the timestamp that a constructor takes.
