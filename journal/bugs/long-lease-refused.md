# A long lease alone was refused

- **Found by:** a model tester.
- **Symptom:** `lease: {duration: 20s}` failed the check of `link_timeout`, which the user had not set.
- **Cause:** The derived link timeout stopped at 1 s, while the drift that it must cover grows with the lease.
- **Fix:** It is at least a sixteenth of the lease.
- **Test:** `ClusterFileTest.acceptsALongLeaseAlone`
- **Cost:** None.
