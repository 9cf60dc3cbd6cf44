package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.pulsecache.api.Codec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Currency;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value of a plain type is not decoded when it is encoded, and yet reads back or is refused. */
class PlainTypeTest {
  record Line(String sku, long cents) {}

  record Box<T>(T content) {}

  @JsonIgnoreProperties("removed")
  record Cart(List<Line> lines, Optional<Cart> next, Box<Set<DayOfWeek>> days, double weight) {
    Cart {
      requireNonNull(next, "next");
      lines = List.copyOf(lines);
    }

    @JsonIgnore
    public boolean isEmpty() {
      return lines.isEmpty();
    }
  }

  record Quantity(int count) {
    Quantity {
      if (count < 0) {
        throw new IllegalArgumentException("count is negative: " + count);
      }
    }
  }

  record Counts(Map<String, Integer> bySku, Set<String> tags) {}

  @ParameterizedTest
  @ValueSource(classes = {Long.class, Line.class, Cart.class, Quantity.class, Counts.class})
  void isDeeplyImmutable(Class<?> type) {
    assertThat(Codec.json(type).isImmutable()).isTrue();
  }

  record MutableCopy(List<String> names) {
    MutableCopy {
      names = new ArrayList<>(names);
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {MutableCopy.class, byte[].class})
  void isPlainButMutable(Class<?> type) {
    assertThat(findFacts(type)).isNotNull();
    assertThat(Codec.json(type).isImmutable()).isFalse();
  }

  record Aliased(@JsonAlias("amount") int cents) {}

  record Helper(int count) {
    public boolean isListed() {
      return count > 0;
    }
  }

  interface Listed {
    default boolean isListed() {
      return true;
    }
  }

  record InheritedHelper(int count) implements Listed {}

  enum Size {
    @JsonProperty("s")
    SMALL
  }

  record Nested(List<Size> sizes) {}

  @ParameterizedTest
  @ValueSource(
      classes = {Aliased.class, Helper.class, InheritedHelper.class, Nested.class, Box.class})
  void isNotPlain(Class<?> type) {
    assertThat(findFacts(type)).isNull();
    assertThat(Codec.json(type).isImmutable()).isFalse();
  }

  private static PlainTypes.Facts findFacts(Class<?> type) {
    return PlainTypes.findFacts(CanonicalJson.MAPPER.constructType(type));
  }

  record Incremented(int count) {
    Incremented {
      count++;
    }
  }

  record Swapped(int left, int right) {
    Swapped(int left, int right) {
      this.left = right;
      this.right = left;
    }
  }

  @Test
  @SuppressWarnings({"unchecked", "IdentityHashMapUsage"})
  void refusesValueThatWouldChange() {
    var collidingKeys = new IdentityHashMap<String, Integer>();
    collidingKeys.put(new String("tea"), 1);
    collidingKeys.put(new String("tea"), 2);
    Set<String> equalElements = Collections.newSetFromMap(new IdentityHashMap<>());
    equalElements.addAll(collidingKeys.keySet());

    for (Object value :
        List.of(
            new Incremented(1),
            new Swapped(1, 2),
            new Counts(collidingKeys, Set.of()),
            new Counts(Map.of(), equalElements),
            new Counts(Map.of(), (Set<String>) (Set<?>) Set.of(List.of())))) {
      assertThat(findFacts(value.getClass()).type().isLossless(value)).as("%s", value).isFalse();
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.json(Incremented.class).encode(new Incremented(1)))
        .withMessageContaining(".count");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.json(Counts.class).encode(new Counts(collidingKeys, Set.of())))
        .withMessageContaining(".bySku");
  }

  record Attachments(Set<byte[]> contents) {}

  record NestedOptional(Optional<Optional<String>> note) {}

  /** JSON has one null for both levels, which Jackson reads as the inner one. */
  @Test
  void refusesEmptyOuterOptional() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> Codec.json(NestedOptional.class).encode(new NestedOptional(Optional.empty())))
        .withMessageContaining(".note");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.json(NestedOptional.class).encode(new NestedOptional(null)))
        .withMessageContaining(".note");
  }

  /** Jackson decodes every empty array as the same object. */
  @Test
  void refusesSetOfEmptyArrays() {
    var value = new Attachments(Set.of(new byte[0], new byte[] {}));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.json(Attachments.class).encode(value))
        .withMessageContaining(".contents");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\ud83d", "\ude00", "\ud83dx", "\ude00\ud83d", "\ud83d\ud83d\ude00"})
  void decodesAndComparesUnpairedSurrogate(String text) {
    assertThat(findFacts(Line.class).type().isLossless(new Line(text, 1))).isFalse();
    assertThat(findFacts(Counts.class).type().isLossless(new Counts(Map.of(text, 1), Set.of())))
        .isFalse();
  }

  @Test
  void keepsNullElementsAndValues() {
    assertLossless(new MutableList(Arrays.asList("a", null)));
    assertLossless(
        new Counts(Collections.singletonMap("a", null), Collections.singleton((String) null)));
    assertLossless(new Counts(null, null));
  }

  record MutableList(List<String> names) {}

  @Test
  void everyLosslessScalarReadsBack() {
    Stream.of(
            Double.NaN,
            Double.NEGATIVE_INFINITY,
            -0.0,
            Double.MIN_VALUE,
            Float.NaN,
            Float.POSITIVE_INFINITY,
            -0.0f,
            Long.MIN_VALUE,
            Byte.MIN_VALUE,
            Short.MIN_VALUE,
            "",
            "\0\u2028\uffff" + "\ud83d\ude00x".repeat(10_000),
            new BigDecimal("0E+9999"),
            new BigDecimal("1.10"),
            BigInteger.TEN.pow(5000),
            Instant.MIN,
            Instant.MAX,
            LocalDate.MIN,
            LocalDateTime.MAX,
            LocalTime.MIDNIGHT,
            OffsetDateTime.MIN,
            OffsetDateTime.MAX,
            Currency.getInstance("EUR"),
            new byte[1])
        .forEach(PlainTypeTest::assertLossless);
    var random = new Random(1);
    for (int index = 0; index < 2000; index++) {
      Instant time =
          Instant.ofEpochSecond(
              random.nextLong() >> (9 + random.nextInt(50)), random.nextInt(1_000_000_000));
      OffsetDateTime offsetTime =
          time.atOffset(ZoneOffset.ofTotalSeconds(random.nextInt(-64_800, 64_800)));
      assertLossless(
          new Scalars(
              Double.longBitsToDouble(random.nextLong()),
              Float.intBitsToFloat(random.nextInt()),
              BigDecimal.valueOf(random.nextLong(), random.nextInt(-9999, 9999)),
              Map.of(new UUID(random.nextLong(), random.nextLong()), time),
              offsetTime,
              offsetTime.toLocalDateTime(),
              offsetTime.toLocalDate(),
              offsetTime.toLocalTime()));
    }
  }

  record Scalars(
      double wide,
      float narrow,
      BigDecimal exact,
      Map<UUID, Instant> times,
      OffsetDateTime offsetTime,
      LocalDateTime dateTime,
      LocalDate date,
      LocalTime time) {}

  @SuppressWarnings("unchecked")
  private static void assertLossless(Object value) {
    Codec<Object> codec = Codec.json((Class<Object>) value.getClass());

    assertThat(findFacts(value.getClass()).type().isLossless(value)).as("%s", value).isTrue();
    assertThat(codec.decode(codec.encode(value))).isEqualTo(value);
  }
}
