# Nothing cached long after a deploy

- **Found by:** a model tester, once, on busy cores.
- **Symptom:** 25 s after a rolling deploy, a gateway still answered `lease_behind`.
- **Cause:** Unknown; not reproduced. In eight rolling restarts of two services and a shard on three shared cores, with a new key in each read, no client got two such answers in a row. One run counted 4 in 8,263 answers. Without any deploy, one read after 12 s of idleness got that answer, which a single late probe could take for a lasting state. In seven further rolling restarts with TLS, on two or three cores, the first read was stored each time, and hit 0.5 to 25 s later.
- **Fix:** None.
- **Test:** None, since no trigger is known.
