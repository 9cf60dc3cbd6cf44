# A new instance that reached only one replica got 503

- **Found by:** a model, as a regression of [the check of store ids](store-address-reused.md).
- **Symptom:** A new gateway, cut off from the leader and one follower, failed all 127 reads in 20 s. The other follower could have relayed them.
- **Cause:** Only a second replica's handshake could confirm a store id.
- **Fix:** A replica's handshake lists where it resolves its peers. If the caller resolves an unreachable one to the same address, two listed addresses belong to that store, as before. A peer that reports another id still overrides this. The first read now succeeds after 2.4 s, and a reused address is still refused.
- **Rejected:** Trusting one replica after a timeout accepts a foreign store whenever the real one is down. Comparing unresolved names accepts a cluster with the same file in another DNS domain.
- **Test:** `LinkTest.linksToTheOnlyReachableReplicaIfItsPeerHasTheSameAddress`, `refusesAReplicaWhosePeerReportsAnotherStoreId`
- **Cost:** About 50 bytes per handshake, and up to two DNS lookups a second while a replica opens links. A caller that reaches the replicas at other addresses than their peers do still needs two. Equal addresses of local proxies count as equal, wherever those lead.
