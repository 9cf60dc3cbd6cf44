# Spring: custom return value handlers were bypassed or cached

Found by a model tester. A decorator that masked a secret never ran, and the per-user links of Spring HATEOAS were served to all
users.

**Cause.** The starter delegated to a copy of the handler list from start-up, and a wrapper around it changed the value outside
the run.

**Fix.** Each call checks the current list. Unless only Spring's own handler sees the value, the value is cached in place of the
response, and the handlers run on every request. The first version lacked Spring's handler of `ResponseEntity`; the example's
`--hit-rate` showed 0% for that read, and `DatabaseTest.cachesEntityInResponseEntity` now covers it.

**Test.** `RenderingTest.runsCustomReturnValueHandlerOnHits`, which failed before the fix.

**Cost.** With such a handler, and so with Spring HATEOAS, only exactly copyable values hit. The example's four reads have 99.8%
to 100% hits.
