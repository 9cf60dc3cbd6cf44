# Commands failed on valid input

- **Found by:** a model tester.
- **Symptom:** `cache off` beside an empty DNS name or with `_` in a host; `start` with a stopped remote peer; `up` after `validate` passed; `run` with JVM logging; `explain` of `Void` and non-ASCII requests.
- **Cause:** One lookup ended the listing; `URI` refuses `_`; only local peers counted; `~` was written unquoted and counts were not expanded; the script evaluated standard output; a null request, and text parsed as bytes.
- **Fix:** Each cause was corrected in place. The script of the empty DNS name was adapted to the dashboard's token; its check is unchanged.
- **Test:** `ForegroundProcessTest`, `StateDirectoryTest`, `ClusterFileTest`
- **Cost:** None.
