package dev.pulsecache.api.internal;

import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;

/** Implementations that {@link RecordPatchesTest} knows only by their interfaces. */
@SuppressWarnings("NullOptional")
final class PhoneMergers {
  record Patch(Optional<String> phone) {}

  private static final class Selector implements BinaryOperator<Optional<String>> {
    @Override
    public Optional<String> apply(Optional<String> phone, Optional<String> stored) {
      return phone == null ? stored : phone;
    }
  }

  private PhoneMergers() {}

  static BiFunction<String, Patch, String> createMerger() {
    return (stored, patch) -> patch.phone() == null ? stored : patch.phone().orElse("");
  }

  static BinaryOperator<Optional<String>> createSelector() {
    return new Selector();
  }
}
