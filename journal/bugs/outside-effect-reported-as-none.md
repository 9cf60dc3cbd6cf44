# A write that had charged a payment got 503

- **Found by:** a model that read the documents, and a model tester.
- **Symptom:** A handler sent a payment and then called a service that was restarting. All 10 clients got 503, "no effect", and all 10 retries charged again.
- **Cause:** Only tracked writes and `markUncacheable()` counted as effects, and write handlers ran unchecked.
- **Fix:** Write handlers run under the code checks, in every cache mode. Anything outside the allowlist counts as an effect, except clocks and random numbers. Answering 504 after any failure of a started handler was simpler, but would leave no write that is safe to retry.
- **Test:** `WriteOutcomeTest.failureAfterUndeclaredUseOfOutsideSystemIsPartial`
- **Cost:** A write handler that uses an unlisted library or a mutable shared field fails with 504, where it had 503 or 500. Writes pay for the checks. A declared member is trusted to have no effect: a second policy without declarations would restore every hook that `SolePolicy` removes from reads.
- **Still open:** A model tester of the fix got 503 after an effect through a `@PulseConstant` object, and after an assignment to a shared field, which has no hook outside Spring (`WriteOutcomeTest.failureAfterUseOfDeclaredObjectIsPartial`).
- **Left to try:** Count a failure as partial whenever the write handler's service has any declaration. That needs no hook, but no write of such a service would be safe to retry. Or keep the hook of a declared
  member only in classes that a write handler has run; its cost to reads that share those classes is unmeasured. Neither was built.
