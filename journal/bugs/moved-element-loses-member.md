# An earlier build erased a member of a nested or moved element

- **Found by:** a model tester.
- **Symptom:** An old build removed one line of a cart, and rebuilt another line's options so that they equalled the removed line's. Or it moved a line to another array. The new build's member was gone.
- **Cause:** Objects were matched by their path alone, and a move counted as a removal and an unrelated addition.
- **Fix:** A nested object is unchanged only if its nearest array element is. And if one path loses objects while another gains some, a new object that is a removed one without a member is refused.
- **Test:** `RowBuildTest.earlierBuildRemovesNoMemberOfANestedOrMovedElement`
- **Cost:** The leader builds both trees for such a write of an earlier build. It compares each new object with at most 64 removed ones. An old build that removes a line and appends only its id to a history, as an object, is refused.
- **Still open:** An object that is moved and changed at once. It looks like a removal and an unrelated addition.
