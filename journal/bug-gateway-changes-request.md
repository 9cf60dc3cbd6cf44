# The gateway dropped or added request fields

- **Found by:** a model tester.
- **Symptom:** A handler got null for a field that is ignored only on output, such as a PIN. It got an empty `Optional` for an omitted field, and so cleared a stored value.
- **Cause:** The gateway encodes each request again, and its comparison skips ignored fields and equates null with empty.
- **Fix:** If the comparison did either, the handler decodes what the client sent. A read keeps the encoding in its key too, because a constructor may supply defaults such as the date.
- **Test:** `RequestFieldsTest`
- **Cost:** Such a read is cached apart from the same call of a Java caller. A handler that passes the request to another service still sends only its encoding.
