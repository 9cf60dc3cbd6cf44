# A table with more than 48 key columns refused every write

A model tester found it. It was a regression, which `pulse postgres install` itself brought.

**Cause.** The row trigger passed two arguments for each key to `concat_ws`, and a function takes at most 100.

**Fix.** It passes an array. `install` generates every trigger again.

**Test.** `InstallationTest.writesTableWithManyKeyColumns`, with 120 columns, also after an upgrade.

**Cost.** None that three alternating runs on a loaded machine could show. An update of one row took 151 to 202 microseconds of the server's CPU time before, and 161 to 210 after.
