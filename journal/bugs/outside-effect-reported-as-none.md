# A write that had charged a payment got 503

- **Found by:** a model that read the documents, and a model tester.
- **Symptom:** A handler sent a payment and then called a service that was restarting. All 10 clients got 503, "no effect", and all 10 retries charged again.
- **Cause:** Only tracked writes and `markUncacheable()` counted as effects, and write handlers ran unchecked.
- **Fix:** Write handlers run under the code checks, in every cache mode. Anything outside the allowlist counts as an effect, except clocks and random numbers. Answering 504 after any failure of a started handler was simpler, but would leave no write that is safe to retry.
- **Test:** `WriteOutcomeTest.failureAfterUndeclaredUseOfOutsideSystemIsPartial`
- **Cost:** A write handler that uses an unlisted library or a mutable shared field fails with 504, where it had 503 or 500. Writes pay for the checks.

## Declared members and assignments

A model tester of that fix got 503 after an effect through a `@PulseConstant` object, and after an assignment to a shared field. A declaration such as `com.acme.payments.**`,
made so that a price lookup is cached, also hid the charge.

- **Fix:** Write handlers have a policy of their own. It ignores `trusted_calls` and `@PulseConstant`, and reports an assignment to a static field or to an object that the run did not create.
  `Registry.addEffectFreeCalls` declares what a write may use and still be safe to retry. `SolePolicy` removes a hook only if both policies trust it.
- **Test:** `WriteOutcomeTest.failureAfterUseOfDeclaredObjectIsPartial`, `onlyEffectFreeDeclarationCoversCallOfWrite` and `failureAfterAssignmentToSharedFieldIsPartial`; `SolePolicyTest.keepsHooksThatOnlyTheWritePolicyNeeds`.
- **Not counted:** logging, and the meters of a metrics library.
- **After a test of the fix:** A model tester found three changes without a hook: a constructor's assignment to another instance of its class, a discarded `decrementAndGet()`, and an element of a `@PulseConstant int[]`.
  They now have hooks that only writes use. The fields of a write's own request counted as shared, which turned 500 into 504, so the request is now decoded inside the run (`fieldsOfTheRequestAreNotShared`).
- **Sibling, by reading:** A value that a run has decoded without a violation is shared with later reads, which skip its checks. A write may now do that only if its declarations are also those of reads
  (`CheckedRunTest.writeWithFurtherDeclarationsPassesNoCheckOfReads`).

| Option | Why not |
|---|---|
| Count every failure as partial in a service that has any declaration | No write of such a service would be safe to retry, and `@PulseConstant` is known only once its class has loaded. |
| Keep hooks only in the classes that a write handler has run | Noticing that a write has entered a class needs a hook in each method. |
| Treat exact declarations as free of effects, and wildcards as not | `HttpClient.send` can be declared exactly. |

The benchmark's workloads declare the same members in both lists, so their hooks and outcomes are unchanged. In an application with write handlers, a read pays for a look-up of its thread's run at
each use of a member that is trusted but not effect-free, and at each assignment to a field. That was within the noise: the handler of `CheckedRunBenchmark` does both for each of 500 lines, and took 56, 48 and 54 µs of CPU time without a write
policy, and 52, 55 and 54 µs with one. With 20 lines, it took 2.8, 2.1 and 2.5 µs against 3.0, 2.5 and 2.4 µs. These are alternating runs of a plain loop on a busy machine, each the best of eight rounds.
