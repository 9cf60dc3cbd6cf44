# Module and package boundaries

## Problem

The runtime contained the store's client, three integrations imported its call and handler packages, and four packages had 47 to 80 files.
CI took 17.9 minutes on 32 cores and kept fewer than five of them busy.

## The store's client

The client builds on the runtime's calls, and the runtime hands it to handlers.

| Option | Result |
|---|---|
| Move only the message classes below the runtime | The leader search and the routing would stay in it. |
| Pass a factory in `NodeOptions` | Every caller would pass the same one, and released programs that start a node with default options would lose their store. |
| **Find the factory with `ServiceLoader`** | Chosen. No place that starts a node changed. |

## Integration types

`IntegrationContext`, `ExternalReads`, `EmbeddedEndpoint` and `ApplicationDownException` replace the imports, and `.ci/check-api` refuses new ones.
Its comparison was tested by removing a method from the API and from an integration type. The sidecar and the HTTP bridge are network servers,
so they still use the transport's event loop.

About 60 of the runtime's 90 classes remain public, because its packages use each other. Qualified exports in a `module-info.java` would
not hide them, since every process runs on the class path.

## Large packages

For each candidate subpackage, a script counted the package-private types that would have to become public.

| Package | Candidate: files moved / types made public |
|---|---|
| `protocol` | Tables 13 / 14, origin 15 / 7, migration 7 / 10, messages 11 / 1 |
| `store` | Backup and resharding commands 7 / 7, replicated state 9 / 9, writes 6 / 14, moves 3 / 9 |
| `postgres` | Query analysis 9 / 8, JDBC wrappers 5 / 14, commits 8 / 10 |
| `spring` | Agent 6 / 9, HTTP clients 5 / 12, cached methods 8 / 19 |

Only the messages separate cheaply, and they include `UnsavedReason`, which released integration types name. So nothing moved, and each
`package-info.java` lists the parts in reading order.

`postgres` was split later all the same, into eight internal subpackages, because its parts depend on each other in one direction. That made 216 declarations public. In `spring`, only the 13 classes that do not
depend on a tracked run moved, at a cost of 42. Moving the rest would have cost 273, and left a reference cycle through the new packages.
[A later split](package-split.md) moved those too, and the parts of `protocol` around its state machine.

## CI

Maven tests a module after the tests of its dependencies, so `verify` took 12.5 minutes although its modules sum to 24 on four threads.
The package checks and the pass on PostgreSQL 18 added 5 more in sequence. More forks within a module would put its fault tests under
more load than before. Instead `.ci/run` compiles once, and runs each module as a job, four at a time as before.
