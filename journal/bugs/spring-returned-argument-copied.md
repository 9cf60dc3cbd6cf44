# Spring: a hit returns a copy of an immutable argument

- **Found by:** a model tester.
- **Symptom:** A method returned its argument, a record. On a hit its Java caller got an equal object, so `==` failed.
- **Cause:** A hit decodes a new copy. Only a mutable part that the result shares with an argument prevents caching.
- **Fix:** None; the bug is open. No fix was tried, for lack of time.
  A fix would report `lossy_encoding` for a result that shares any object of the application's classes with an argument, at the cost of those hits.
- **Test:** `SpringKnownIssuesTest.returnsArgumentItself`, expected to fail.
