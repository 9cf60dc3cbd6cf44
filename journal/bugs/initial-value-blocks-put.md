# A row could not be created if its initial value function threw

- **Found by:** a model tester, as a lead.
- **Symptom:** Every put of a record under that key got 500.
- **Cause:** The put computed the initial value to keep its unknown fields.
- **Fix:** A put treats such a key as absent. Reads and updates still fail.
- **Test:** `RowStampTest.putCreatesRowWhoseInitialValueFunctionThrows`
- **Cost:** None.
