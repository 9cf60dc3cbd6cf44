# The gateway dropped or added request fields

- **Found by:** a model tester.
- **Symptom:** A handler got null for a field that is ignored only on output, such as a PIN. It got an empty `Optional` for an omitted field, and so cleared a stored value.
- **Cause:** The gateway encodes each request again, and its comparison skips ignored fields and equates null with empty.
- **Fix:** If the comparison did either, the handler decodes what the client sent. A read keeps the encoding in its key too, because a constructor may supply defaults such as the date.
- **Test:** `RequestFieldsTest`
- **Cost:** Such a read is cached apart from the same call of a Java caller. A handler that relied on an empty `Optional` for an omitted field must initialize that field.
- **Second fix:** A model tester showed that forwarding the request still turned the omitted field into a clear. Calls of writes now use `JsonCodec.encodePatch`.
- **Third fix:** A call still dropped a field that is ignored only on output. It now throws, as it does for `WRITE_ONLY` access (`WriteOnlyFieldsTest`). Sending the field was rejected, because the annotation may exist to keep a secret from other services. A program that relied on that must clear the field. A back reference to an object of the same request is exempt, since `allowSetters` is also the usual way to end a cycle.
- **Fourth fix:** A model tester got 400 for a valid body that would not read back, such as a null for an initialized field of a `NON_NULL` class. The handler now decodes that body too (`RequestFieldsTest.handlerGetsNullThatTheEncodingWouldOmit`).
- **Still open:** A call of a read passes an omitted `Optional` field as empty, as a model developer saw on separate processes. The encoder cannot tell it from a field that a Java caller left unset. Sending null was tried for writes, where it prevents lost data, and made callees that use such an unset field throw. See `CodecKnownIssuesTest.forwardsOmittedOptionalToRead`.
