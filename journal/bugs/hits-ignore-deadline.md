# Hits ignore deadline

- **Found by:** a model tester.
- **Symptom:** A loop of hits never ended.
- **Cause:** Hits did not check the deadline.
- **Fix:** Reads of an overdue handler fail.
- **Test:** `HandlerTimeTest`.
- **Cost:** One clock read per hit. Speed was not measured.
