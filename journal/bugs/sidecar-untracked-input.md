# A sidecar caches a response that has an input it cannot see (open)

- **Found by:** a model that read the guide, and a model tester.
- **Symptom:** A marked response read one row of the store and SQLite. All 10 reads after an acknowledged write to SQLite were stale. With a random number, ten requests got one voucher. The same holds for a credential in the URL, code that is reloaded without a declaration, and a `constant` path that changes through another.
- **Cause:** The sidecar sees only messages.
- **Fix:** None is complete. Two applications can exchange the same messages with their sidecar while only one of them reads a file, so a sidecar that gives the first a hit gives it to both. Every response now expires after `trusted_result_lifetime`, 5 minutes by default, and so does everything derived from it.
- **Test:** `ApplicationVersionTest.noticesAChangedFile` is expected to fail. `lifetimeEndsTheOutputOfAnUndeclaredInput` checks the bound.
- **Cost:** Each cached response is computed again every 5 minutes. By arithmetic, a key that is read once a second loses 0.3% of its hits, and one that is read once a minute 20%.

Not tried: fetching the first responses of each path twice, to find random output. It cannot find the file, and the audit already compares a sample.
