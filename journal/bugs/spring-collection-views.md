# Spring: Guava's views had no hits, or stale ones

- **Found by:** a model tester, who saw the lost hits. The fix for [shared fields](spring-shared-fields.md) had caused them. A generated matrix of views showed the stale ones.
- **Symptom:** A method that read `Lists.transform` or `multimap.asMap()` from a field never hit. With the `asMap()` of a synchronized multimap, a snapshot missed changes.
- **Cause:** Snapshots iterated these views, which create new elements each time. They also skipped every field that held an inner view, even another container's.
- **Fix:** Snapshots compare the fields of such a view, and so its source. They skip only lazily assigned views.
- **Test:** `CollectionViewTest`
- **Cost:** The whole source counts against the limit of 20,000 mutable parts, so a small filtered view of a large mutable map has no hits now. A view of a `ByteBuffer`
  needs an expiry. Each occurrence in a multiset still counts as a part.

The matrix had 5,929 views, up to three levels above 19 containers, and used snapshots directly. Before, 4,017 never matched and 103 missed a change. A list of the
classes that create elements left 1,689 without a match, since other views wrap them. With a list of those that do not, all matched and none missed a change.
