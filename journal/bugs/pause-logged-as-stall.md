# A paused instance logged a stalled event loop

- **Found by:** the promise check, as `logged_error`.
- **Symptom:** After a pause of over 5 s, most instances logged the error "its event loop is stalled".
- **Cause:** The poll by which a replica records its first readiness also ran in instances, where it raced the loop's first tick after the pause.
- **Fix:** Only replicas poll.
- **Test:** The long pauses of `testing/promise-check/run.py`. A test with one idle process passed without the fix, so it was not kept.
- **Cost:** None.
