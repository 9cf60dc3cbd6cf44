package dev.pulsecache.determinism.allowlist;

import java.util.List;

/**
 * The untracked inputs that an expiry accounts for: clocks, random numbers, files and feature flag
 * clients. Anything else may expose state that a write changes, so it needs a declaration.
 */
public final class ExpiringInputs {
  private static final TrustedCalls MEMBERS = readPatterns("expiring-members.txt");
  private static final TrustedCalls CLASSES = readPatterns("expiring-classes.txt");

  private static final ClassValue<Boolean> IS_EXPIRING_CLASS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return SharedValues.listSupertypes(type).stream()
              .anyMatch(supertype -> CLASSES.containsAllMembers(supertype.getName()));
        }
      };

  private ExpiringInputs() {}

  private static TrustedCalls readPatterns(String resourceName) {
    return TrustedCalls.parse(
        Profile.SPRING,
        EntryFiles.readLogicalLines(resourceName).stream()
            .flatMap(line -> List.of(line.split(" +")).stream())
            .toList());
  }

  /** {@code memberName} is a result of {@link Allowlist#findUnlistedMember}. */
  public static boolean containsMember(String memberName) {
    return MEMBERS.containsMember(memberName) || CLASSES.containsMember(memberName);
  }

  /** Returns whether a run with an expiry may use a shared instance of {@code type}. */
  public static boolean containsClass(Class<?> type) {
    return IS_EXPIRING_CLASS.get(type);
  }
}
