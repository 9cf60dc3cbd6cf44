# Slow or failing DNS stopped traffic

- **Found by:** a model tester.
- **Symptom:** Lookups of 4 s prevented every link. One failed query removed all instances of a service.
- **Cause:** Late answers were discarded, and glibc reports a missing name if any of its queries does.
- **Fix:** `HostResolver` falls back to the last answer. An empty answer must be confirmed for each search domain and address family.
- **Test:** `HostResolverTest`, `SystemResolverTest`
- **Cost:** More queries for a name without addresses.
