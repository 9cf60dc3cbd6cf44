# The check of custom codecs broke ordinary puts

- **Found by:** a model tester, in [the fix for custom codecs](custom-codec-erases-fields.md).
- **Symptom:** A put of 229 kB ended two leaders with `OutOfMemoryError`. 3,000 parallel puts got 504. An unjoined put was lost if its handler threw, and puts got 504 in a failover.
- **Cause:** The leader built two trees and every member's path on its event loop. Any changed list element caused a refusal. The client retried it only inside that put's own `join`, after a normal return, and if no attempt was unanswered.
- **Fix:** The leader streams both rows and compares counts of path hashes. A field is kept if every object at its path has it, so a changed element needs no retry. A `join` advances all refused puts of its handler, and deferred calls also run after an exception. The refusal is recorded, so it decides an unanswered attempt too. The 3,000 puts take 0.5 to 1.1 s, and one of 3.8 MB about 0.2 s, on shared cores.
- **Second fix:** Another model tester lost 126 of 200 acknowledged puts that a second thread had begun to join, and saw a later delete overtake a retried put. A commit now counts as joined only once it has ended, and a handler's next write of the row waits for it.
- **Third tester:** Ordering by every key of a batch serialized batches that only expect or update a shared key (3,000 got 504). Only keys that are put now count. Batches that all put one key still ran one at a time, until [writes were queued](retried-commit-overtakes-write.md): 1,000 to 3,000 took 2 to 5 s (0.1 to 0.3 s at b98583b), and two of four runs got 504.
- **Rejected:** Checking only at the client lets a put without a read, or one that races a new version's, erase a field.
- **Test:** `CustomCodecCommitTest`, `UpdateVersionsTest.checkOfRemovedFieldsAllocatesInProportionToTheRow`
- **Cost:** The leader still reads both rows. A list whose objects have different fields always takes three round trips. See also [moved elements](custom-codec-moved-element.md).
