# The test kit returned a changed response

- **Found by:** a model tester, by reading.
- **Symptom:** `TestKit.call` returned a string in place of a handler's enum constant. In production, a Java caller of that endpoint fails.
- **Cause:** Only handlers checked the mark of a response that would not read back.
- **Fix:** Both decode through `LossyResponses.decodeResponse`.
- **Test:** `TestKitTest.refusesResponseThatWouldNotReadBack`
- **Cost:** A test cannot get such a response from `call`, even if only HTTP clients use its endpoint.
