# The promise check reported requests on expired connections

- **Found by:** the first runs of the check that fail on `no_response`.
- **Symptom:** Up to 507 requests of a run read an end of file, in bursts that came one idle timeout after an earlier burst.
- **Cause:** The check was wrong. Its client reused connections of any age, so requests crossed the gateway's documented close after 75 idle seconds. Tomcat's timeout of 60 s also counts a pause: in a rerun, all 132 such connections had been idle for 57 to 59 s before a pause of 12 s.
- **Fix:** The client reuses a connection for 74 s after its last request, and the check's Tomcat keeps connections for an hour. Excusing such requests in the analysis was rejected: every lost connection is still a violation, and the rates and timeouts are unchanged.
- **Test:** `testing/promise-check/run.py` and `run_postgres.py spring`. A violation now names the connection's idle time.
- **Cost:** None.
