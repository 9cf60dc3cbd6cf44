# A call just below 8 MiB closed its link

**Found by** a model tester. It was repeated until its deadline.

**Cause.** The limits left out the message headers.

**Fix.** They include them.

**Test.** `SizeLimitTest`.

**Cost.** The limits of a scan and a batch are 6 and 13 bytes lower.
