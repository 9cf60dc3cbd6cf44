# Splitting the protocol and Spring packages

## The protocol

`dev.pulsecache.protocol` held 93 classes, from wire messages to the revocation machinery. A reader could not tell from the
layout which of them are the state machine and which are values that every layer imports.

The options were compared by the package-private members that would have to become public, counted from the bytecode.

| Option | Members made public | Result |
|---|---|---|
| Messages and values in the root; `origin`, `table`, `work` and `policy` as leaves; the state machine in `manager` | 82 with their types, all on classes that know nothing of grants | Chosen. The package graph has no cycle. |
| Also split `manager` into the holder, the grantor and the origin | 145 more, including the mutable fields of `Manager`, `Grantor` and `GrantorLink` | Rejected. The runtime could then change a table outside a step, and the sealed `Manager` and `ProtocolLink` need their subclasses in one package. |

`Status`, `UnsavedReason` and `CallKey` appear in the released integration API, so the root had to be the package of values.
`Outcome` is in `manager` because it is sealed and permits `CachedResponse`.

## The Spring starter

Its root package held 60 classes, of which applications use two. The root now has the public types and the auto-configuration, and the rest is in
`method`, `tracking`, `shared`, `client`, `web`, `jdbc` and `node`. That made 209 declarations public. Unlike the protocol's, these packages still
refer to each other in cycles, because a thread's state names the run and the request that it works for.

Two checks depended on the flat package. `CallerClassifier` skipped the stack frames of its own package, and now skips those of every package of the
starter. `SpringObjects` named a class in a regular expression, which the move missed: three tests then found that a method which calls another
cacheable bean was no longer cached. It now uses the class literal.
