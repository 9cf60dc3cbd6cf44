# Large responses ended a sidecar

- **Found by:** a model tester.
- **Symptom:** 100 concurrent responses of 5 MB, from the application or from an outside host, or 30 scans outside a request, ended the sidecar with `OutOfMemoryError`.
- **Cause:** Each body was buffered whole before any budget counted it. Scans built a JSON tree of every row, and those outside a request have no account. After a burst, `DeadlineList` also kept finished runs, with their responses, until the earliest deadline.
- **Fix:** Above 1/16 of the heap, one large response of the application is read at a time, and the others wait in their sockets. A second tester showed that a stalled one blocked the rest, so they take turns of 100 ms. Bodies of outside hosts count as they arrive, and fail with 502 at the limit. Scans copy rows as text, and one scan per 128 MiB of heap runs outside requests. `DeadlineList` is swept whole after 10 µs per operation.
- **Test:** `MemoryLimitTest`, `DeadlineListTest`
- **Cost:** At the limit, each slow response delays other large ones by 100 ms, or until its timeout once they hold 1/8 of the heap.
