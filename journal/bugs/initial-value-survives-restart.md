# Cached initial values survived a restart with another locale or environment (partly open)

- **Found by:** a model tester.
- **Symptom:** The replicas were restarted one at a time with another default locale, or another environment variable that a `static final` field reads. The store then answered `"1,50"` and `"trial"`, and a warm gateway still had hits with `"1.50"` and `"free"`.
- **Cause:** `ValueVersion` covered only the JDK, the settings and the class path, so each new leader let the holders reclaim those rows (R17).
- **Fix:** It also covers the default locales, time zone and charset. **The constant from the environment is still open.**
- **Test:** `ValueVersionTest.followsTheDefaultLocaleAndTimeZone`. `followsAPropertyThatAnInitializerMayRead` is expected to fail.
- **Cost:** Replicas with different defaults lose their cached rows at a failover.

| Option for the constant, none of them built | Drawback |
|---|---|
| Hash the whole environment | It differs between pods and between starts under systemd, so every failover would lose all cached rows. It omits files. |
| Reclaim no key without a row, and compare its bytes again | Complete, but a failover then computes every cached initial value again. Most rows of the benchmarks are such values. |
| Mark a class whose static initializer makes an unlisted call, and let an initial value that reads its fields be a miss | It needs no new format. A value that another class's initializer copies must carry the mark. This is the one to try. |
