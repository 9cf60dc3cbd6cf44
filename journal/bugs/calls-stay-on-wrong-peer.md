# Calls stayed on a dead link or another service

- **Found by:** a model tester.
- **Symptom:** Calls failed long after a partition or a moved name, and at a reused address. An unlisted id ran as another service.
- **Cause:** A silent link was kept for 30 s, `UNKNOWN_ENDPOINT` was final, and only DNS services competed for an id's prefix.
- **Fix:** A silent link closes once its address answers a new connection, such calls try another instance, and all services compete.
- **Test:** `LinkTest`, `ServiceRouterTest`, `ClusterFileTest`
- **Cost:** The responses cached over such a link are dropped.
