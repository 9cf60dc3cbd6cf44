# Spring: hits skipped the validation of a transactional method

Found by a model tester. An argument that had become invalid still got 200.

**Cause.** Validation follows the transaction's advice, which a hit skips.

**Fix.** A hit passes through that validation. Reordering the advice was rejected, since it would affect the bean's other methods.

**Test.** `ProxyTest.validatesArgumentsOfTransactionalMethodOnHit`, which failed before the fix.

**Cost.** The validation's time on each hit: not measured.
