# A write in a text that commits by itself is refused

A model tester reported it. A wrapped connection refuses `BEGIN; UPDATE ...; COMMIT` and `VACUUM ...; UPDATE ...` as one text, although the
driver accepts both. The write has no effect.

**Cause.** The driver sends the whole text at once, so no barrier fits between the write and its commit, and the database refuses that.

**Open.** No fix was tried. The wrapper would have to send the parts separately, and merge their results and parameters. Sending each statement
by itself works.

**Test.** `PostgresKnownIssuesTest.commitsWriteInTextThatCommitsByItself`.
