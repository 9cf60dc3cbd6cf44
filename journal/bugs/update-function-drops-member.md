# An update function dropped a member of untyped JSON

- **Found by:** a model developer, by reading.
- **Symptom:** A function rebuilt a `JsonNode` row from the members that it knew, and so erased one that a later build had put. Nor was a member protected that a function had added.
- **Cause:** An update carried no [build](../row-builds.md).
- **Fix:** It now carries its caller's build, and a hash of the caller's own copy of the function: its class and those that it reaches in the same jar or organization. If the replica's hash is equal, the function acts for that build, as a put does. Otherwise its age is unknown.
  A removal by an earlier or unknown function is tested: the store copies a remaining member of that object under another name, and calls the function again. If the copy survives, the function keeps what it does not know, and the removal is deliberate.
- **Test:** `RowBuildTest.earlierFunctionRemovesNoMemberThatItDoesNotKnow`, `functionRemovesMemberIfItKeepsOthersOrIsOfTheLatestBuild`, `earlierBuildRemovesNoMemberThatAFunctionOfALaterOneAdded`
- **Cost:** 25 bytes per update of a table that can have untyped content. While the code or the build differs, the leader parses both rows, and calls the function twice for a removal. A function that rebuilds a row without a member is refused until replicas and service have the same code.

| Option | Why not |
|---|---|
| Give the replicas a build, ordered by time | After each deploy of a service alone, no function could remove a map entry |
| The caller's build alone | A new caller of old replicas would pass |
| The second call alone | A function that resets a row would always be refused |

**A model tester broke the first version in three ways.** Its probe copied the *removed* member, so a function that removes expired entries dropped that too, and was refused after every deploy of a service alone.
A probe that survived in an untouched array element passed for the rebuilt one, so the probes are now counted. And the hash stopped at the first jar, so it now follows classes of the same organization; only the tester's script covers that.
A function that throws on the probe, or keeps no member of the object, passes. One that keeps only listed keys, or only a fixed number of entries, can still be refused.

**Still open.** New replicas add a member for an old caller, whose put then drops it (`earlierBuildRemovesNoMemberThatALaterFunctionAddedForIt`). The twin is a new caller of old replicas, whose function adds a map entry that the caller then removes.
That state lasts after every deploy of a service alone, so a refusal would stop ordinary carts. A function that `andThen` has composed has no hash of its own code.
