# One request body could end a gateway

- **Found by:** a model developer, looking for siblings of uncounted decoded values.
- **Symptom:** A body of 4 MiB with a million small sets ended a gateway with the default heap.
- **Cause:** Bodies were limited by their length, but take up to 50 times that once decoded.
- **Fix:** `DecodingLimit` counts a large JSON body's arrays, objects and elements first. It refuses one with too many containers, and makes others wait until they fit.
- **Test:** `MemoryAccountingTest.refusesBodyThatWouldNotFitOnceDecoded`, `survivesConcurrentBodiesThatGrowWhenDecoded`
- **Cost:** With the default heap, a body with over 262,144 arrays and objects gets 413. The bodies of other codecs are not estimated.
