# JSON names fill the heap

- **Found by:** a model tester.
- **Symptom:** About 2,000 requests, each with another unknown field name of 49 kB, ended a gateway. Rows with changing map keys ended replicas.
- **Cause:** Jackson's symbol table keeps up to 6,000 names, whatever their length.
- **Fix:** `BoundedJsonFactory` replaces the table after 32 KiB of input. Disabling it would select a parser that accepts malformed UTF-8.
- **Test:** `RoundTripTest.retainsNoLongJsonName`.
- **Cost:** Names are learned again after each replacement. Speed was not measured.
