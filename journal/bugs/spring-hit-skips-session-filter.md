# Spring: a hit did not enable a Hibernate filter

Found by a model tester. A later query of the request returned the rows of all tenants.

**Cause.** The session's settings were in the key, but were not compared after the run.

**Fix.** A change of them is a side effect, which prevents the save.

**Test.** `SessionTest.enablesFilterOnEveryCall`, which failed before the fix.

**Cost.** Such a method has no hits. It has if an interceptor enables the filter.
