# A handler that dropped its pages got 413

- **Found by:** a model tester.
- **Symptom:** A sum over 20,000 rows (13 MB), page by page, exceeded the limit of one run once decoded values counted.
- **Cause:** Each page counted three times until the run ended: encoded, as the list of its rows' bytes, and decoded.
- **Fix:** The intermediate list does not count, and the decoded pages of a run count up to 1/64 of the heap, or as much as the largest. Weak references were rejected: the outcome would depend on the collector's timing.
- **Test:** `PagedMemoryTest`
- **Cost:** A handler that keeps all of its pages is limited only by their encoded length.
