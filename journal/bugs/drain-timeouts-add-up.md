# A gateway's drain could exceed its 25 s

- **Found by:** a model developer, by reading.
- **Symptom:** A drain that waits for HTTP clients and then for a paused caller needs up to 39 s, so the process would exit before it released its entries.
- **Cause:** The timeouts of the two phases added up.
- **Fix:** The first phase counts toward the migration timeout of the second.
- **Test:** `ScaleDownTest.countsTheDrainOfAServerTowardTheMigrationTimeout`
- **Cost:** After a long first phase, callers recompute results that they could have moved.
