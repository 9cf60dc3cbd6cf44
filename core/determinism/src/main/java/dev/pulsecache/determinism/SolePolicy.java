package dev.pulsecache.determinism;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.SwitchPoint;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Removes the hooks that a JVM's only {@link CodePolicy} makes redundant, such as those of its
 * trusted calls, if its write policy does too. A server has one policy. The constructor of a second
 * one restores these hooks, also in compiled code, before any run can have that policy.
 * Thread-safe.
 */
final class SolePolicy {
  private static final SwitchPoint IS_SOLE = new SwitchPoint();

  private static volatile @Nullable CodePolicy firstPolicy;

  private SolePolicy() {}

  static synchronized void addPolicy(CodePolicy policy) {
    if (firstPolicy == null) {
      firstPolicy = policy;
    } else {
      SwitchPoint.invalidateAll(new SwitchPoint[] {IS_SOLE});
    }
  }

  /** Returns {@code hook}, disabled while the only policy is one that {@code isTrusted} accepts. */
  static MethodHandle guardHook(MethodHandle hook, Predicate<CodePolicy> isTrusted) {
    CodePolicy policy = firstPolicy;
    return policy != null
            && !IS_SOLE.hasBeenInvalidated()
            && isTrusted.test(policy)
            && (policy.writePolicy == null || isTrusted.test(policy.writePolicy))
        ? IS_SOLE.guardWithTest(MethodHandles.empty(hook.type()), hook)
        : hook;
  }
}
