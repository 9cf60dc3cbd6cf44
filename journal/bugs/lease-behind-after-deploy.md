# Nothing cached long after a deploy

- **Found by:** a model tester, once, on busy cores.
- **Symptom:** 25 s after a rolling deploy, a gateway still answered `lease_behind`.
- **Cause:** No deploy reproduced it. In eight rolling restarts of two services and a shard on three shared cores, with a new key in each read, no client got two such answers in a row. One run counted 4 in 8,263 answers. Without any deploy, one read after 12 s of idleness got that answer, which a single late probe could take for a lasting state. In seven further rolling restarts with TLS, on two or three cores, the first read was stored each time, and hit 0.5 to 25 s later.
- **Probable cause:** R21 gives a slow gateway no grants while another is fast, and reports that as `lease_behind`. With the links of one of two gateways delayed by 120 ms for 35 s, 91 of its 120 reads from second 5 on got that answer, and none from 5 s after the delay ended. The other gateway kept hitting. A gateway that ran for 30 ms in every 630 ms got it only twice in 58 reads. That the tester's gateway was slow in this way is not proven.
- **Fix:** None. That rule is intended: otherwise every write would wait for the slow gateway.
- **Test:** `SlowHolderTest` covers the rule.
