package dev.pulsecache.determinism;

import dev.pulsecache.determinism.allowlist.ReadOnlyCode;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Applies {@link ReadOnlyCode} to the code that runs only at some log levels. Thread-safe. */
final class LogStatements {
  private static final ClassValue<Optional<String>> MUTATING_OVERRIDES =
      new ClassValue<>() {
        @Override
        protected Optional<String> computeValue(Class<?> type) {
          try (var _ = CheckedRun.suspend()) {
            return JacksonTypes.listSupertypes(type)
                .filter(parent -> !parent.isHidden() && ApplicationCode.contains(parent))
                .flatMap(
                    parent ->
                        Allowlists.createReadOnlyCode(parent).findMutatingOverride(parent).stream()
                            .map(name -> parent.getName() + "." + name))
                .findFirst();
          }
        }
      };

  private LogStatements() {}

  /** Returns a method such as {@code toString} that may change an object, or null. */
  static @Nullable String findMutatingOverride(Class<?> type) {
    return MUTATING_OVERRIDES.get(type).orElse(null);
  }

  /** {@code calls} has a line with the owner, name and descriptor of each method. */
  static boolean areReadOnly(Class<?> callerClass, String calls) {
    try (var _ = CheckedRun.suspend()) {
      ReadOnlyCode code = Allowlists.createReadOnlyCode(callerClass);
      return calls
          .lines()
          .map(line -> line.split(" ", -1))
          .allMatch(words -> code.isReadOnlyMethod(words[0], words[1], words[2]));
    }
  }
}
