# A time daemon shortened a new leader's wait

- **Found by:** a model tester.
- **Symptom:** While a time daemon slewed the replicas' clocks, a new leader acknowledged a write before its predecessor's leases had ended, and a read was stale.
- **Cause:** The predecessor's silence was measured with `System.nanoTime`, which follows the slew. Leases use the raw clock.
- **Fix:** It uses the clock of the leases. The other uses of `nanoTime` in the module only time readiness and the reopening of a file.
- **Test:** Only the tester's script, which preloads a library that slews the clock of each process. Within one JVM, the two clocks measure the same intervals.
- **Cost:** None.
