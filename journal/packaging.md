# What a production process loads

## Problem

Every process ran on the class path of the `pulse` command, which held the benchmark, its fault injector and both stale modes. An
application's jars came second, so its Jackson, Netty and SLF4J were silently replaced by ours.

## Tools

`pulse-cli` is the product, and `pulse-tools` depends on it and adds subcommands. A `ServiceLoader` for commands was the alternative;
with one provider it only hides the dependency. The grocery example had been found on the common class path, and released cluster
files name it without a `classpath`, so an empty one now means `lib/applications/*`.

## Libraries

| Option | Why not |
|---|---|
| One class path, the application first | Its Netty 4.1 would replace the 4.2 that the runtime needs. |
| Shade our dependencies | Users' `@JsonTypeInfo` must be the annotation that our Jackson reads, and the Spring starter shares Micrometer. |
| Application first, falling back to ours | Mixes versions: its Netty 4.1 probes for epoll and finds our 4.2, and its SLF4J finds our provider. A copy of our own Jackson version in `lib/*` would make `@JsonSerialize` stop working. |
| **The same, deciding once per library** | Chosen. An identical or absent library is shared; any other is wholly the application's. |

Checked on a running cluster with Jackson 3.1.8, Netty 4.1.118, SLF4J 2.0.17 and Logback in the application.

## Certificates

A reload replaces whole TLS contexts. A delegating key manager would have left the call sites alone, but keeps the session cache, so
a peer of a removed authority could resume its session. The files are compared by content, because a Kubernetes volume swaps
symbolic links. A change of authority under a writing client, with a replica restarted afterwards, failed none of 490 requests.
