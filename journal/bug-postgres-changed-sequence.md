# A changed `pulse.generation` refused all commits

A model tester found it. After all sequences were raised by 1,000, or after a data-only restore of another installation, the only cluster
counted as a copy until `detach` and `attach`. It was a regression of the [check for copies](bug-postgres-store-copy.md).

**Cause.** Nothing told such a value from one that a copy of the store had set.

**Fix.** An advance also writes a checksum of the value and the installation's id to a second sequence. A process that finds a value refused
calls the advance function, which resets the generation if the checksum does not match. The database then looks like one that has lost
commits, which was handled already.

Not built: a table with the true value. It would keep outdated copies refused, but it adds a row version a second, fails data-only
restores, and halts the subscribers of a `FOR ALL TABLES` publication. A checksum within the token needs no new schema, but takes the tokens of
the last release for changed ones.

**Tests.** `StoreCopyTest.recoversFromChangeOfTheSequence`, `InstallationTest.usesSchemaVersion4AndUpgradesIt`.

**Cost.** Schema version 5. The change drops the results once. After the reset, as after a restore, the first copy of the store to advance
stays attached, even an outdated one.
