package dev.pulsecache.determinism;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import org.jspecify.annotations.Nullable;

/**
 * An instruction that assigns a field. In a write handler's run, it is an effect unless the run
 * owns the object. Thread-safe.
 */
final class FieldAssignment {
  private record Verdict(CodePolicy policy, boolean isPermitted) {}

  private final Location location;
  private final String name;
  private @Nullable Verdict lastVerdict;

  private FieldAssignment(Location location, Class<?> declaringClass, String fieldName) {
    this.location = location;
    this.name = declaringClass.getName() + "." + fieldName;
  }

  /**
   * Returns null if the assignment needs no check. A run reaches a library's shared object only
   * through a checked call or read.
   */
  static @Nullable FieldAssignment create(Location location, Class<?> owner, String fieldName) {
    Field field = FieldAccess.findField(owner, fieldName);
    Class<?> declaringClass = field == null ? owner : field.getDeclaringClass();
    return field == null
            || Modifier.isStatic(field.getModifiers())
            || ApplicationCode.contains(declaringClass)
        ? new FieldAssignment(location, declaringClass, fieldName)
        : null;
  }

  boolean isPermitted(CodePolicy policy) {
    return !policy.isForWrites || policy.trustsMember(name) || policy.trustsLocation(location);
  }

  /** {@code owner} is null for a static field. */
  @SuppressWarnings("ReferenceEquality") // Policies have no other equality.
  void checkCurrentRun(@Nullable Object owner) {
    CheckedRun.Activation activation = CheckedRun.findActivation();
    CheckedRun run = activation == null ? null : activation.findRun();
    if (activation == null || run == null || !run.policy.isForWrites) {
      return;
    }
    Verdict verdict = lastVerdict;
    if (verdict == null || verdict.policy != run.policy) {
      verdict = new Verdict(run.policy, isPermitted(run.policy));
      lastVerdict = verdict;
    }
    if (!verdict.isPermitted
        && (owner == null
            || !(activation.isRecentlyOwned(owner) || activation.ownsObject(owner)))) {
      String message = "%s assigns the shared field %s.".formatted(location.getMemberName(), name);
      run.reportViolation(new Violation(Violation.Kind.SHARED_STATE, name, message));
    }
  }
}
