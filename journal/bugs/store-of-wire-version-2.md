# A service misread a store of wire version 2

**Found by** a model tester. Existing rows read as absent.

**Cause.** That store took the routing header for a part of the key.

**Fix.** Its answers are failures.

**Test.** `StoreLinkTest`.

**Cost.** Not measured.
