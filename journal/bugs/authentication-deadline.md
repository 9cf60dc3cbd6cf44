# An authenticated request had two deadlines

- **Found by:** a model tester.
- **Symptom:** With a timeout of 5 s, a request got 504 after 9 s.
- **Cause:** The authenticator and the endpoint each got a whole `request_timeout`.
- **Fix:** The endpoint gets the time that remains.
- **Test:** `AuthenticationDeadlineTest`
- **Cost:** None.
