# Requests were refused at full size without a fault (not reproduced)

- **Found by:** the [full-size run](../brownout.md#full-size).
- **Symptom:** From second 290 to 300, 3,195 requests got 503 while five links were late. That is 0.007% of the peak's requests, within the target of 0.1%, and no reply was wrong.
- **Cause:** Unknown. That run's event loops waited for a core longer than they ran, so a stalled host or tunnel is likely. Late links turn hits into misses, which admission may refuse.
- **Tried:** A timer of about five minutes would show at any size. A search of the sources found none, and `social-feed.yaml` at 1,500 requests a second on 26 processes had no error from second 60 to 340. Repeating the run itself needs its 400 machines.
- **Fix:** None.
- **Test:** None, since no trigger is known.
