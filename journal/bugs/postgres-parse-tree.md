# The analysis took the parse tree for the rewritten one

A model tester found it. A statement that was analyzed while `debug_print_parse` was on lost the tables of its views and policies, for good.

**Cause.** The analysis took the first message that contained its alias.

**Fix.** It accepts only the message with the title of a rewritten tree, which the server does not translate. That also covers any later setting of this kind. `pulse.begin_analysis` turns the setting off, for services of the previous release.

**Test.** `PinnedSettingsTest.dependsOnTablesOfViewWhileTheServerPrintsParseTrees`.

**Cost.** None.
