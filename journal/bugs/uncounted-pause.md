# A pause that the guest's clock does not count extends leases (open)

- **Found by:** the documents, which list it.
- **Symptom:** A virtual machine is paused with its clock stopped, or resumed from a memory snapshot. Writes complete meanwhile. It then serves the old results until it reads its sockets, or for the rest of its lease.
- **Cause:** A lease is measured on the holder's clock.
- **Fix:** None. `RawMonotonicClock` counts a suspension that the kernel knows. Otherwise the memory and every clock of the process are the same in the instant after the pause as before it, when it had to serve that hit. Only a round trip per hit could tell them apart, which is no cache. Treating a forward step of the wall clock as a pause was rejected: the step comes from a time daemon some time after the resume, so the first hits would still be stale. The same holds for every other sign, since each is a message that arrives after the resume. The invalidations are such messages, and already end those hits.
- **Test:** `PausedClockTest.servesNoEntryAfterAPauseThatItsClockOmits` is expected to fail, and another case checks the bound of one lease.
- **Cost:** None.
