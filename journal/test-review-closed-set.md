# Keeping the tests strict when the detectors were replaced

## Problem

Replacing detectors by a closed set turns many hits into misses, and a miss always gives the right answer. So a test can keep passing
after it has stopped reaching the rule that it was written for, even if nobody has edited it.

## Method

| Option | Result |
|---|---|
| Read the diff of every changed or deleted test | It found scenarios that were deleted with their detectors but can still happen, and shortened waits. It cannot show an unchanged test that lost its purpose. |
| Run the Spring suite on both commits, log the `Cache-Status` of each request with its test, and compare the reasons | It found four unchanged tests that now missed for an incidental reason. The logging is three lines in `Requests.sendGet`, and is not committed. |
| Search for Java calls of cached methods, which have no header | It found two more unchanged tests, whose `String` results can no longer hit. |

## Findings

None was a fault of the product: every restored test passes.

- `SessionTest`'s filter and entity tests missed with `java_caller` instead of `side_effect` and `managed_entity`, so no test reached the check for a managed entity. Two timeout tests of `CallTest` read a mutable static field, which ended their run before the call under test.
- The tests of tenants outside a request and of a read inside a write transaction used Java calls. They now also call a method with a primitive result, and first wait for its hit.
- The fallback tests asserted only that a result was unsaved. They now assert its value and reason, and four scenarios with executors are back. The test of a read on a pool thread ran without the checks, and now declares its future.
- The PostgreSQL differential test "with default settings" had changed `search_path`, and the reload test had 3 rounds instead of 20. Nothing checked that results end before the lease lets another store commit: the wait allowed 8 s for a lease of 5 s.
- The backup test always declared the initial shard count, so it no longer showed that a restore without it is right or refused.

One guess was wrong: a test had replaced `Integer.getInteger` by `System.getProperty`, which suggested that the former is now a miss. It still
hits, and a change of the property drops the result.

The comparison of reasons covered only Spring. Most tests of the runtime, the store and PostgreSQL register their handlers without the checks, so
the closed set does not affect them. That left no test in the build of a checked handler that queries PostgreSQL; `CheckedHandlerTest` is now one.
