# What the closed set removed and cost

## Problem

Fixing one unsafe shape at a time had raised the expected-failure tests from 41 to 70. The entries beside this one replace detectors by rules. This one adds them up.

## Result

- The 49 tests of lost data and wrong answers are now 32 right answers, 14 refusals and 3 assumptions ([review](test-review-closed-set.md)).
- 39 product files with 4,485 lines were deleted whole when Spring had switched. The product did not shrink: the engine, the allowlist's reader and the type checks that replace them are as large.
- The first version of each rule still had holes. Model testers found 38 wrong hits in 173 probes, four in row types and roles, and two lost writes, all since fixed. Most wrong hits came from code that a permitted
  library reaches by reflection, which no hook in the application's classes sees. That kind is not closed: three more cases have expected-failure tests in `HandlerKnownIssuesTest`.
- `pullwick-faults.yaml` with the default codec, one run on 24 server cores at d202ec73: none of 1,495,746 replies was stale, and 15 of 16 objectives were met. The longest write took 3,965 ms, against a limit of 3,500.

## What to try next

Permitting a mapper permits whatever its configuration reaches, so each repair has described one more way into Jackson. Two narrower sets were not built or measured:
permit a mapper only for plain types, and permit a log statement only if its arguments call nothing that mutates. Both would turn the open cases into named misses.

## A test that failed under load

`CatalogChangeTest.invalidatesResultsAfterScriptThatHidesRoleChange` failed once at a load average above 100: the store's record named another server id than the database.
By reading, a poll that began before the script had registered its older id afterwards. Either write invalidates every result, and the next poll corrects the record. The test is unchanged.

## Cold start and hit rate on idle cores

The promise checks had failed with unanswered requests on an overloaded machine. In three alternating runs of 2d9a8184 and d202ec73 on idle cores, the Spring check (4 and 8 cores) and
the core check (6 of its 31 faults) all passed. On 4 cores, the slowest warm-up write took 10.4 to 14.4 s before and 12.7 to 15.0 s now.
The core check's hit rate over a whole run was 45.5 to 46.7% before and 42.1 to 45.2% now, and 60 to 64% against 52 to 56% in its 8 s without faults. Of three endpoints, only `get_page` differed.
The cause is unknown; that phase has only about five unseeded writes, each of which invalidates thousands of results.
