# An independent check of secondary leases, upgrades and connectors

Three model testers that had written none of the code tried `4d82a9b6` on separate processes, on four to eight cores of a busy machine each.

| Part | Record | Faults | Result |
|---|---|---|---|
| The project's promise check, at half its load | 3.88 million requests | All of its phases | Passed |
| The core, with another checker that covers deletes and values that return | 1.41 million reads, 81,000 writes | Reshards and failovers with late leaders, overlapping exits, TLS, zones, clock rates 0.98% apart, mixed releases, 69 sequences of crashes, reboots and old disks | No violation |
| PostgreSQL 15 and 18 | 610,000 reads | Pauses, kills, prepared transactions, crashes, a lagging standby | None stale |
| Upgrade from `6b072c2a`, partial rollback and finalization, with Spring, sidecars and PostgreSQL | 358,000 requests | Reshards and a restore | None stale |

Clock rates 30% apart, which the guarantees exclude, gave 160 stale reads, so the second checker can see them. One of its self-tests missed one of nine planted defects.

**Not covered:** 17 running shards (17 were listed, and two to four ran), bounds of latency, size and memory, and gRPC in a mixed cluster. During the upgrade, 35 requests failed in `pulse postgres install` and 141 around restarts, on saturated cores; that was not traced.

## Where the bugs were

None of the 14 bugs that these testers found is in the cache protocol. They lie at its edges: rows that two versions share, restored PostgreSQL schemas, cookies, routing and clock drift.

Testers of the fixes then found a regression in nearly every batch. The protection of moved rows took three rounds, and each found a new way in which a client's guess about a move overwrote a stored field
([the last two](bugs/deleted-row-overwrites-another.md)). A handler cannot know what the store holds when its put arrives. The next change there should let the store decide, and should not add another rule to `RowReads`.
