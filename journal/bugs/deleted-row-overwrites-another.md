# A deleted row's fields overwrote those of another row

- **Found by:** a model tester of [the protection of moves](moved-row-loses-field.md), which caused it. No release has it.
- **Symptom:** In a rolling deploy, an old handler deleted the active order and set the next one to "active". The next order's new field took the deleted order's value, 6 times of 6. Likewise, a row that was created again got the field of its deleted predecessor.
- **Cause:** After a delete, any put of an equal value counted as the end of a move. With few fields, unrelated rows are equal.
- **Fix:** That heuristic is deleted: only the decoded object itself carries fields to another key. A later read of a deleted key forgets its fields.
- **Rejected:** Keeping it for keys that the run has not read leaves the same loss for a put without a get. Letting the stored row's fields win needs a new flag in the store's writes; that is still worth trying.
- **Cost:** A move that deletes first and then builds an equal object loses the fields, as it does at 6b072c2a.
- **Test:** `RowEvolutionTest.putOfEqualValueAfterDeleteKeepsNewFieldOfAnotherRow` and `putAfterDeleteAndGetKeepsNewFieldOfRecreatedRow`

## Four smaller finds of the same tester

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An old build's put that changed a line, appended `{"sku"}` to a history and cleared an object was refused as a move. | A changed element counted as the source of a move, which was meant for custom codecs. | Only those count it. | `RowBuildTest.earlierBuildChangesAppendsAndRemovesElements` |
| An old update function that rebuilt one element and removed another dropped a member. | The removed object explained the one lost probe. | Every object at that path gets a probe. A function that moves the element stays **open**. | `RowBuildTest.earlierFunctionRemovesNoMemberWhileItRemovesAnotherElement` |
| A gRPC instance with `-javaagent` counted as a later build. | The system class loader's manifests include the agent's. | Only the class path's manifests count. | `BuildIdsTest` |
| A conditional move loses a field that the row first gets after the read. | A row without unknown fields extends no expectation. | **Open,** not attempted. Every copied row would have to be expected by its bytes. | `RowEvolutionTest.conditionalMoveKeepsFirstValueOfNewField` |

## A tester of those fixes

- My first fix of the probe refused any result without one. That refused a function which removed the only probed element and changed another in place (`earlierFunctionRemovesOneElementAndChangesAnotherInPlace`).
- A `compareAndSet` of a deleted and recreated key still restored the old field. An expectation or update of that key now forgets it too. A plain put still does, which is **open** and worse than at 6b072c2a;
  I kept the restoration, because without it every delete and put of one key loses the fields, with no race. The store's flag above would end both.
- A copy got the fields of the row that the run had last read at its source key. Each decoded object now keeps its own row (`copyGetsNewFieldOfItsOwnRowAndNotOfItsSuccessor`).
