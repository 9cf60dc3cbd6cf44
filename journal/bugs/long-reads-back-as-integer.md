# A Long in an Object field read back as an Integer

- **Found by:** a model tester.
- **Symptom:** `orderId.equals(attributes.get("order"))` was false after an accepted put. A `Float`, a `Character` and a `Set` changed their class too.
- **Cause:** The round-trip check compared numbers and texts by their text, and any two collections by their elements.
- **Fix:** Numbers must keep their class. In an `Object`, a string and a set must remain one.
- **Test:** `ChangedValueTest`
- **Cost:** Such a row or request is refused. Such a response still reaches HTTP clients. JSON has no notation that could preserve the class.
