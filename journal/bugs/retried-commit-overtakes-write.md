# A failed conditional commit replaced the handler's later write

- **Found by:** a model tester. Another found the serial batches.
- **Symptom:** With a row of 1, `commitAsync(expect 2, delete)`, then `put(2)` and then the join deleted the row, 100 times of 100. Separately, 1,000 to 3,000 custom codec batches that put one shared key took 1.7 to 3.2 s, and got 504 on loaded cores.
- **Cause:** A failed commit read its rows only in its own `join`, found the later put's value, and was sent again. Custom codec puts were ordered, but by blocking the later write's start.
- **Fix:** `WriteSequencer` queues a write behind the earlier ones on its keys that may be sent again, without blocking the handler. A queued batch whose successor only shares a put key reads its rows first, so it needs one attempt and the successor follows at once. Those batches now take 0.08 to 0.15 s.
- **Rejected:** Blocking would serialize a loop of `commitAsync(expect k)` and `deleteAsync(k)`. Omitting the retry would return false for a row that holds the expected value in another version's bytes. Ignoring shared put keys would let a retried batch undo a later one.
- **Wrong guess:** The first version read rows before the write that preceded a run of expectations had applied. Seed 883 of the random test showed it; 6,000 programs then passed.
- **Test:** `WriteOrderTest`. `OutboundProxyTest.putCompletesBesideAConditionalBatchOfItsRequest` hangs if a sidecar joins a queued write on its event loop, so each of its commits now takes a virtual thread.
- **Cost:** A write behind a conditional commit of its row takes one more round trip, and is sent only in a join or when the handler returns. A chain of such commits of one row runs one at a time. Updates of a shared key keep only the order of their first attempts, and another handler's write can still cause a retry after a successor that shares only a put key.
