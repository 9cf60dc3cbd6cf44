# Hits shared a record whose constructor read the clock

- **Found by:** a model tester.
- **Symptom:** A row's constructor dropped an ended discount. 20 of 20 reads and 5 of 5 write handlers still applied it.
- **Cause:** The first hit left its decoded value for later ones although decoding had caused a violation. Those ran no constructor, and were saved. By the same mistake, a value that one run had encoded to its received bytes was not encoded again, which skipped its accessors.
- **Fix:** A value is shared, or known to encode exactly, only if the run has had no violation. A thread without such a run decodes once more under the default policy, and shares the value if that passes.
- **Tried:** Sharing only from clean runs. Handlers that read the clock before their calls would then decode every hit.
- **Test:** `SharedValueChecksTest`. `CachingTest.sharesOnlyImmutableDecodedValues` now instruments its record.
- **Cost:** A value that fails the checks is decoded twice for each hit, and is never cached in any case.
