# A lossy custom codec changed rows and merged requests

- **Found by:** a model, from the manual.
- **Symptom:** A codec that dropped a field stored a changed row, and gave different requests one cache key.
- **Cause:** Only the default codec checked its round trip.
- **Fix:** Each row, request and argument of a custom codec is decoded again. It is refused if the copy differs both by `equals` and field by field. `Codec.preservesValues` turns that off.
- **Test:** `ChangedValueTest.refusesRowThatCustomCodecWouldChange`, `refusesRequestThatCustomCodecWouldChange`
- **Cost:** One decoding: a put of 10 list elements takes 3 to 4 µs against 1.3 to 1.9, and of 1,100 takes 300 to 410 µs against 150 to 175.

Determinism is not checked: two processes can differ where one never does, and the effect is a miss or a failed `compareAndSet`. Responses are not checked, and an `equals` that compares only an id hides a loss.
