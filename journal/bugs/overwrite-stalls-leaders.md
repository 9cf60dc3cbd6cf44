# One batch of overwrites stopped a shard for 20 s

- **Found by:** a model tester.
- **Symptom:** A batch that emptied 10,000 rows of 700 floats got 504, and writes of other keys failed for 21 s.
- **Cause:** Each put checks the stored row against the writer's shape, on the event loop, and a float took a Jackson round trip. The client repeated the batch at the next leader.
- **Fix:** Beyond 256 KiB of stored rows per loop iteration, the checks run in `FunctionRunner`, and stop at the write's deadline. Floats, shorts, bytes and big integers have direct parsers. The same batch now takes 2 s, and other writes at most 124 ms.
- **Test:** `UpdateIsolationTest.checkOfLargeStoredRowsEndsAtTheDeadline`
- **Cost:** One more lookup of the row per put. 1,100 floats take 240 to 320 µs, against 980 to 1,350.

Skipping the check for a row of the same shape would be faster, but a plain row's stamp deliberately has no bytes in which to keep the shape.
