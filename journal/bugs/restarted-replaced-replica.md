# A replaced replica that restarted locked out its replacement

- **Found by:** a model tester, by reading; the test reproduced it.
- **Symptom:** The old host booted again. Its process took over the connections of the replacement, which had the same host name, and registered a later start id.
- **Cause:** The newest connection of a replica id always won, and a starting process has no id yet that could be refused.
- **Fix:** Peers refuse a process without a start id while the current process of that replica is connected. If the replacement is down at that time, the old host can still join, as an empty replica; no write is lost.
- **Test:** `DataIdentityTest.keepsAReplacementWhenTheReplacedProcessRestarts`
- **Cost:** A replica whose previous process is paused, or vanished without closing its connections, joins up to 5 s after that process fell silent.
