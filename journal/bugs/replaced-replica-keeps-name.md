# A replaced replica formed a second majority

- **Found by:** a model tester.
- **Symptom:** A replica moved to a new host under its name, and the old process returned. Two leaders acknowledged writes.
- **Cause:** Peers identified a process by its id and the text of its address.
- **Fix:** Peers store the latest start id, and refuse connections and Raft messages with an earlier one.
- **Test:** `DataIdentityTest.refusesAReplacedProcessWithTheSameAddress`
- **Cost:** Each peer syncs one small file on its event loop when a replica starts; not measured.
