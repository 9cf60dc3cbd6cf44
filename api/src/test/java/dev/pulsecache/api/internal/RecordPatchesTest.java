package dev.pulsecache.api.internal;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each case has a record of its own, because the check reads all classes of this file. */
@SuppressWarnings({"OptionalEquality", "NullOptional"})
class RecordPatchesTest {
  private static <A> void declareFunction(
      Class<A> type, BiFunction<Optional<String>, A, String> body) {
    var _ =
        UpdateFunction.of(
            "patch",
            Table.of("rows", String.class),
            type,
            Boolean.class,
            (row, patch) -> new Update<>(body.apply(row, patch), true));
  }

  private static <A> void assertRefused(
      Class<A> type, BiFunction<Optional<String>, A, String> body) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> declareFunction(type, body))
        .withMessageContainingAll(".phone with null", "class with Optional fields");
  }

  record Direct(Optional<String> phone) {}

  record Passed(Optional<String> name, Optional<String> phone) {}

  record Nested(OptionalInt phone) {}

  record Outer(List<Nested> entries) {}

  record Captured(Optional<String> phone) {}

  record SelfApplying(Optional<String> phone) {
    String applyTo(String row) {
      if (phone != null) {
        if (phone.isPresent()) {
          return phone.get();
        }
        return "";
      }
      return row;
    }
  }

  private static String selectPhone(long id, Optional<String> name, Optional<String> phone) {
    return phone == null ? name.orElse("") + id : phone.orElse("");
  }

  @Test
  void refusesCodeThatTellsNullFromEmpty() {
    assertRefused(
        Direct.class,
        (row, patch) -> patch.phone() == null ? row.orElseThrow() : patch.phone().orElse(""));
    assertRefused(Passed.class, (_, patch) -> selectPhone(1, patch.name(), patch.phone()));
    assertRefused(SelfApplying.class, (row, patch) -> patch.applyTo(row.orElse("")));
    assertRefused(
        Outer.class,
        (_, patch) ->
            patch.entries().getFirst() instanceof Nested(OptionalInt phone) && phone != null
                ? "set"
                : "kept");
    assertRefused(
        Captured.class,
        (_, patch) -> {
          Optional<String> phone = patch.phone();
          Supplier<String> supplier = () -> phone != null && phone.isEmpty() ? "cleared" : "kept";
          return supplier.get();
        });
  }

  record Ordinary(String name, Optional<String> phone) {}

  @Test
  void acceptsCodeThatTreatsNullAsEmptyOrTestsAnotherValue() {
    assertThatNoException()
        .isThrownBy(
            () ->
                declareFunction(
                    Ordinary.class,
                    (row, request) -> {
                      Optional<String> phone =
                          request.phone() == null ? Optional.empty() : request.phone();
                      if (request.phone() == null || request.phone().isEmpty() || row == null) {
                        return selectPhone(1, request.phone(), row);
                      }
                      return phone != null && phone.isPresent() && request.name() != null
                          ? request.name()
                          : request.phone().orElse("");
                    }));
  }

  record Guarded(Optional<String> phone) {}

  @Test
  void acceptsNullTestThatGuardsAnotherMethod() {
    assertThatNoException()
        .isThrownBy(
            () ->
                declareFunction(
                    Guarded.class,
                    (row, request) -> {
                      if (request.phone() == null) {
                        throw new IllegalArgumentException("no phone");
                      }
                      var text =
                          new StringBuilder(
                              request.phone() == null
                                  ? row.toString()
                                  : request.phone().orElse(row.toString()));
                      if (request.phone() != null) {
                        request.phone().ifPresent(phone -> text.append(row).append(phone));
                      }
                      return text + (request.phone() != null ? request.phone().orElse("") : "");
                    }));
  }

  record Merged(Optional<String> phone) {}

  record Normalized(String name, Optional<String> phone) {}

  @Test
  void refusesFallbackOfTheJdkUnlessItIsEmpty() {
    assertRefused(
        Merged.class, (row, patch) -> Objects.requireNonNullElse(patch.phone(), row).orElse(""));
    assertThatNoException()
        .isThrownBy(
            () ->
                declareFunction(
                    Normalized.class,
                    (row, request) ->
                        Objects.requireNonNullElse(request.phone(), Optional.empty())
                            + Objects.requireNonNullElse(request.name(), "")
                            + Objects.requireNonNullElse(row, request.phone())));
  }

  record Indirect(Optional<String> phone) {}

  private static <T> T selectValue(T value, T fallback) {
    return value == null ? fallback : value;
  }

  @Test
  void refusesComparisonInGenericMethod() {
    assertRefused(Indirect.class, (row, patch) -> selectValue(patch.phone(), row).orElse(""));
    assertRefused(
        Consumed.class,
        (_, patch) -> {
          List<Optional<String>> changes = new ArrayList<>();
          applyIfSet(patch.phone(), changes::add);
          return changes.toString();
        });
    assertRefused(
        Wrapped.class, (row, patch) -> Optional.ofNullable(patch.phone()).orElse(row).orElse(""));
    assertRefused(
        Tested.class,
        (row, patch) -> (Objects.nonNull(patch.phone()) ? patch.phone() : row).orElse(""));
  }

  record Consumed(Optional<String> phone) {}

  record Wrapped(Optional<String> phone) {}

  record Tested(Optional<String> phone) {}

  private static <T> void applyIfSet(T value, Consumer<T> setter) {
    if (value != null) {
      setter.accept(value);
    }
  }

  record Logged(String name, Optional<String> phone) {}

  private static String formatValue(Object value, String fallback) {
    return value == null ? fallback : value.toString();
  }

  private static <T> T checkValue(T value, String message) {
    if (value == null) {
      throw new IllegalArgumentException(message);
    }
    return value;
  }

  @Test
  void acceptsGenericMethodThatMergesNoComponent() {
    assertThatNoException()
        .isThrownBy(
            () ->
                declareFunction(
                    Logged.class,
                    (row, request) ->
                        formatValue(request.phone(), request.name())
                            + checkValue(request.phone(), request.name())
                            + selectValue(request.phone(), Optional.empty())
                            + selectValue(request.name(), request.phone())
                            + selectValue(row, request.phone())
                            + Optional.ofNullable(request.phone()).orElse(Optional.empty())
                            + Optional.ofNullable(request.phone()).flatMap(phone -> phone)
                            + (Objects.isNull(request.phone()) ? "" : request.phone().orElse(""))));
  }

  record Delegated(Optional<String> phone) {}

  @Test
  void refusesComparisonBehindAnInterface() {
    BiFunction<String, PhoneMergers.Patch, String> merger = PhoneMergers.createMerger();
    BinaryOperator<Optional<String>> selector = PhoneMergers.createSelector();

    assertRefused(PhoneMergers.Patch.class, (row, patch) -> merger.apply(row.orElse(""), patch));
    assertRefused(Delegated.class, (row, patch) -> selector.apply(patch.phone(), row).orElse(""));
  }

  record Collected(Optional<String> phone) {}

  @Test
  @ExpectedToFail(
      value = "The check follows no value through a collection",
      withExceptions = AssertionError.class)
  void refusesComparisonInAStream() {
    assertRefused(
        Collected.class,
        (row, patch) ->
            Stream.of(patch.phone(), row).filter(Objects::nonNull).toList().getFirst().orElse(""));
  }
}
