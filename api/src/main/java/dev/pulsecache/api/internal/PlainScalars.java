package dev.pulsecache.api.internal;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Currency;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The classes that a {@link PlainType} may have as leaves, besides enums. The set is part of the
 * stored format: adding a class would change the fingerprint of the row types that contain it.
 */
final class PlainScalars {
  /** Every value of these classes reads back as it was written. */
  private static final Set<Class<?>> LOSSLESS_CLASSES =
      Set.of(
          Boolean.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigInteger.class,
          UUID.class,
          Currency.class,
          Instant.class,
          LocalDate.class,
          LocalTime.class,
          LocalDateTime.class,
          OffsetDateTime.class);

  static final Map<String, Class<?>> CLASSES_BY_NAME =
      Stream.concat(
              LOSSLESS_CLASSES.stream(),
              Stream.of(
                  String.class,
                  byte[].class,
                  Character.class,
                  BigDecimal.class,
                  URI.class,
                  Locale.class,
                  Duration.class,
                  Period.class,
                  MonthDay.class,
                  OffsetTime.class,
                  Year.class,
                  YearMonth.class,
                  ZoneId.class,
                  ZoneOffset.class,
                  ZonedDateTime.class,
                  OptionalInt.class,
                  OptionalLong.class,
                  OptionalDouble.class))
          .collect(toUnmodifiableMap(Class::getSimpleName, type -> type));

  /** A parser may refuse an exponent near the limit of an {@code int}. */
  private static final int MAX_DECIMAL_SCALE = 9999;

  private PlainScalars() {}

  static boolean isScalarClass(Class<?> type) {
    return type.equals(CLASSES_BY_NAME.get(type.getSimpleName()));
  }

  static @Nullable Class<?> findClass(String simpleName) {
    return CLASSES_BY_NAME.get(simpleName);
  }

  /** Returns whether every value that a field of {@code type} can hold reads back as written. */
  static boolean isAlwaysLossless(Class<?> type) {
    return (type.isPrimitive() && type != char.class)
        || type.isEnum()
        || (LOSSLESS_CLASSES.contains(type) && Modifier.isFinal(type.getModifiers()));
  }

  /** Returns whether {@code value} certainly reads back as it was written. */
  static boolean isLossless(Object value) {
    return switch (value) {
      case String text -> !hasUnpairedSurrogate(text);
      case Enum<?> _ -> true;
      // All empty arrays decode as one object, which a set would hold once.
      case byte[] bytes -> bytes.length > 0;
      case BigDecimal number ->
          number.getClass() == BigDecimal.class
              && Math.abs((long) number.scale()) <= MAX_DECIMAL_SCALE;
      default -> LOSSLESS_CLASSES.contains(value.getClass());
    };
  }

  private static boolean hasUnpairedSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && Character.isBmpCodePoint(text.codePointAt(index++))) {
        return true;
      }
    }
    return false;
  }
}
