# Packages of the protocol module

`dev.pulsecache.protocol` held 93 classes, from wire messages to the revocation machinery. A reader could not tell from the
layout which of them are the state machine and which are values that every layer imports.

The options were compared by the package-private members that would have to become public, counted from the bytecode.

| Option | Members made public | Result |
|---|---|---|
| Messages and values in the root; `origin`, `table`, `work` and `policy` as leaves; the state machine in `manager` | About 65, all on classes that know nothing of grants | Chosen. The package graph has no cycle. |
| Also split `manager` into the holder, the grantor and the origin | 145 more, including the mutable fields of `Manager`, `Grantor` and `GrantorLink` | Rejected. The runtime could then change a table outside a step, and the sealed `Manager` and `ProtocolLink` need their subclasses in one package. |

`Status`, `UnsavedReason` and `CallKey` appear in the released integration API, so the root had to be the package of values.
`Outcome` is in `manager` because it is sealed and permits `CachedResponse`.
