package dev.pulsecache.determinism;

import dev.pulsecache.determinism.allowlist.ExpiringInputs;
import org.jspecify.annotations.Nullable;

/**
 * A use of something that is not known to be deterministic or tracked.
 *
 * @param member the method, field or class, such as {@code java.time.Instant.now}
 * @param message whole sentences that name the member and the declaration that would permit it
 * @param mutableClass the class of the shared object that is not permitted, if that is the cause
 */
public record Violation(Kind kind, String member, String message, @Nullable Class<?> mutableClass) {
  Violation(Kind kind, String member, String message) {
    this(kind, member, message, null);
  }

  /** Returns whether the cause is one of the {@link ExpiringInputs}. */
  public boolean isCoveredByExpiry() {
    return switch (kind) {
      case UNLISTED_CALL -> ExpiringInputs.containsMember(member);
      case SHARED_STATE -> mutableClass != null && ExpiringInputs.containsClass(mutableClass);
      case UNCHECKED_CODE -> false;
    };
  }

  public enum Kind {
    /** A call or a method reference outside the allowlist. */
    UNLISTED_CALL,

    /** A read of a shared field that can be assigned, or whose value can change. */
    SHARED_STATE,

    /** Code that could not be checked. */
    UNCHECKED_CODE
  }
}
