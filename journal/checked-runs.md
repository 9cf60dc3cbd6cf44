# Checking cached code at run time

## Problem

A result was cached unless a detector saw an untracked input. For Java handlers, the detectors looked for fallbacks: they inspected the
stack that woke a virtual thread, read the CPU time of `CompletableFuture`'s timer thread, and counted blocked tasks. Five bug records
added one detector each. Four expected-failure tests remained, and without `--add-opens`, as in the test kit, even a plain timed wait was
invisible. Spring had a separate set of detectors for shared state. [allowlist.md](allowlist.md) describes the set that replaces them; this
file describes its enforcement.

## Decisions

The alternatives below were rejected by reasoning, not built.

| Question | Choice | Alternative, and why not |
|---|---|---|
| When to check | During each run | A static scan refuses a handler for a branch that never runs, and must guess the targets of virtual calls. |
| How to instrument | A Java agent with retransformation | A class loader cannot reach classes that a test has already loaded, or those on the main class path. |
| What is application code | A package prefix | Instrumenting every jar would check the inside of JDBC drivers. A rule by jar would differ between a test's class path and a shaded jar. |
| Form of a hook | `invokedynamic` | A static call with a site table costs a load on every call. A permitted site links to an empty method handle, and linking sees loaded classes. |
| Shared objects of the application | Each field is checked when it is read | Checking the whole object would refuse `this::getPrice` for a field that only write handlers use. |
| Records | Checked as a whole where they are obtained | Cached responses are shared records, and a check of each accessor would traverse their lists on every hit. |
| A shared field that is not final, in a Java handler | A miss | Tracking it, as Spring does, blocks the assignment until callers have dropped their results. A handler may be running on the event loop that this needs. |
| A class that cannot be instrumented | It is other code | A special hook at each entry would be one more rule. |
| The miss reason | The existing `UNTRACKED_INPUT` | A new value could not be sent to peers of the previous release. |

Three cases would have been unsound with the simple design:

- An object that a static initializer creates during a run would count as the run's own, so initializers suspend the run.
- The class of a method reference is hidden and does not tell its target. A shared one is accepted only if every expression of its source
  class that could have created it is permitted.
- Jackson reads public and annotated fields by reflection, which passes no hook, so a shared object with such a field is checked as a whole.

An early-cutoff run is checked too: it may take a branch with an untracked input and still produce the same output.

## Wrong guesses

- Declarations were first only in the cluster file. The previous release rejects that field, and a test had to repeat it, so
  `Registry.addTrustedCalls` was added. The benchmark's application uses it.
- `HandlerEnvironment.*` does not cover that interface's anonymous class. In the first benchmark run, every endpoint that sleeps was
  uncached, and the log named `TimeUnit.sleep` in `HandlerEnvironment$1`. `HandlerEnvironment.**` covers it.
- That run's processes rejected the start-up cache, and the agent was suspected. The cause was `-XX:-UseTypeSpeculation`, which changes
  `TypeProfileLevel`: the cache loaded with the agent and without that option. The training run now has the option.

## Open

The CPU cost has not been measured. A run that creates objects with mutable fields pays a thread-local lookup and an identity-map operation
for each allocation and each read of such a field. Initial-value functions are not checked: the store cannot yet answer a get of an initial
value as unsaved, and failing the get would break applications during a rolling upgrade.
