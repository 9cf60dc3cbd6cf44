# Invalid request values became other values

- **Found by:** a model tester.
- **Symptom:** These got 200: an empty string for a required number of a class (null), an unknown `TimeZone` (GMT), a number for a `Timestamp`, `1e60` in a `float[]` (infinity), and a field beside its alias.
- **Cause:** The strict mapper had no rule for them.
- **Fix:** Each gets 400.
- **Test:** `RequestClassTest.refusesValueThatWouldDecodeAsAnother`
- **Cost:** A request record with an alias is buffered while it is decoded.
