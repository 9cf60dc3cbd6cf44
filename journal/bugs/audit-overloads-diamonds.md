# Audit overloads diamonds

- **Found by:** a model tester.
- **Symptom:** With 24 items per level at depth seven, the audit of one hit failed about 45% of a nearly idle cluster's other requests.
- **Cause:** An audit ran a call once per path, here 24^5 times.
- **Fix:** Each cached response knows how many runs it stands for. Above 500, `AuditReads` executes a random sample of a handler's reads and takes the rest from the caches. Running each distinct call once would need an audit id on the wire and a table of responses per audit, and would still not bound a large tree.
- **Test:** `AuditBudgetTest`. It replaces an expected failure that required each of 8 calls to run once.
- **Cost:** One audit of a large tree can miss a faulty handler that a later one finds.
