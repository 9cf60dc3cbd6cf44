# Spring: a copy of a sorted map lost its comparator

Found by a model tester. A Java caller's case-insensitive lookup returned null on hits.

**Cause.** JDK collections were compared by their elements alone.

**Fix.** Encodings include the comparator, also behind an unmodifiable or synchronized wrapper, so such a copy is not exact. The
same applies to arguments.

**Test.** `RenderingTest.keepsComparatorOfReturnedMap`, which failed before the fix.

**Cost.** Such values have no hits for Java callers.
