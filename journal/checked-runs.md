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

## Wrong hits inside the set

A model tester that had not written the checks wrote 33 probes for the test kit. Besides a control with a false declaration, 13 gave a wrong
hit. Most had one cause: a library reaches the application's objects by reflection, which passes no hook.

| Wrong hit | Rule | Alternative, and why not |
|---|---|---|
| The miss of a handler lambda suggested declaring `register`, which unchecked all handlers in it. A field's name also covered a method. | A method's declaration covers no lambda, and a field's name means the field. | `lambda$register$3` as a name changes with each edit. |
| Jackson ran the getters of another organization's classes. | A run may obtain a type only if its fields, subtypes and annotations lead to permitted classes. A type comes from a class literal, a shared token or an endpoint, so all three checks are made once. | Instrumenting each class that Jackson introspects misses those introspected before the agent attached. Instrumenting each class that the application names would reach JDBC drivers through its fields. |
| Jackson read private fields through an inherited annotation. | Any Jackson annotation in the hierarchy makes the whole object subject to the check. | Imitating Jackson's visibility rules had already failed once: even an annotated setter exposes a field. |
| A mapper with mix-ins or field visibility did the same. | A handler's run may use a shared mapper or a shared mutable object, but not both. | Requiring deep immutability everywhere refuses each handler that captures `this` in a class with a counter. Inspecting a mapper's configuration cannot cover its modules. |
| `values()`, `valueOf` and decoding gave enum constants without a field read. | Obtaining an enum's type obtains all of its constants. | |
| The run that first created a serializer owned it. | A run owns an object with a supertype from Jackson only if its own `new` created it. | Owning none failed two Spring tests, whose methods configure their own serializer. |
| A true `@PulseConstant` on a list hid the clocks and method references in it. | A declaration covers the containers, and their elements are still checked. The first version did not look into a declared record, which the tester also found. | A list of forbidden element types would be a detector. |

The rule about inherited default getters first refused every controller that implements `WebMvcConfigurer`, so it exempts the interfaces of
Spring and Jakarta. The rule about mappers is not applied to Spring. Every bean is mutable there, so each method that uses a mapper would miss.

## Initial values

The store runs an initial-value function under the same checks, and answers a violating read as unsaved, with the existing reason
`UNTRACKED_INPUT`, which the previous release understands. Gets of one key share a computation. If that turns out to be untracked, those
that arrived after its start are computed again. A write runs the function unchecked, because it stores its result and revokes the row.

## The default locale and time zone

Handlers first polled the defaults at each tick, which left a window, and missed a change that was reverted within it. Removing the members
that read them would refuse `String.format`. Spring's hook on `setDefault` moved into this module and serves both. It had covered only
`Locale.setDefault(Category, Locale)`, after which the other overload assigns the main default, so it now covers all overloads. A replica
stops caching initial values after a change, since its successor would keep results that were computed with other defaults.

## Cold start

The previous release and this one ran alternately on four cores of a loaded machine.

| Measurement | Previous release | With the checks |
|---|---|---|
| `pulse up` of the quickstart, four runs | 10.3 to 11.5 s | 10.2 to 11.6 s |
| Its first read | 116 to 144 ms | 85 to 115 ms |
| `no-reuse` with one instance per service, at 100 requests/s for the first 6 s: read p50 of three runs | 40, 61 and 41 ms | 913, 356 and 410 ms |
| Its slowest read | 1.8, 2.1 and 2.1 s | 3.8, 3.2 and 3.1 s |

Without the start-up cache, the agent takes 55 to 79 ms of CPU time at start, both allowlists 88 to 129 ms, and the checked registration 100
to 124 ms, of the 7 s that a process needs. So they are not worth changing. The first requests of the benchmark's interpreter are slower by 1 to
2 s along a chain of four services. The likely cause is that its classes are instrumented, and their hooks linked, at first use. No profile
confirms that, and it is not fixed. The benchmark kills its processes, so a flight recording that is written at exit stays empty.

## Wrong guesses

- Declarations were first only in the cluster file. The previous release rejects that field, and a test had to repeat it, so
  `Registry.addTrustedCalls` was added. The benchmark's application uses it.
- `HandlerEnvironment.*` does not cover that interface's anonymous class. In the first benchmark run, every endpoint that sleeps was
  uncached, and the log named `TimeUnit.sleep` in `HandlerEnvironment$1`. `HandlerEnvironment.**` covers it.
- That run's processes rejected the start-up cache, and the agent was suspected. The cause was `-XX:-UseTypeSpeculation`, which changes
  `TypeProfileLevel`: the cache loaded with the agent and without that option. The training run now has the option.

## CPU time

[The CPU time of a miss](miss-cpu.md#determinism-checks) measures the checks, and removes a third of their cost.
