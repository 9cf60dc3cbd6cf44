package dev.pulsecache.api.internal;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Currency;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a decoded object is deeply immutable. It examines the objects and not their
 * declared types, because a constructor may replace an unmodifiable argument by a mutable copy.
 */
final class ImmutableValues {
  /** A deeper value is not shared. The bound also ends the traversal of a cycle. */
  private static final int MAX_DEPTH = 100;

  private static final Set<Class<?>> SCALAR_CLASSES =
      Set.of(
          Boolean.class,
          Byte.class,
          Short.class,
          Character.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          String.class,
          BigInteger.class,
          BigDecimal.class,
          UUID.class,
          URI.class,
          Currency.class,
          Locale.class,
          OptionalInt.class,
          OptionalLong.class,
          OptionalDouble.class);

  /** The JDK's unmodifiable collections, whose classes are not public. */
  private static final Set<Class<?>> UNMODIFIABLE_CLASSES =
      Stream.of(
              List.of(),
              List.of(1),
              Set.of(),
              Set.of(1),
              Map.of(),
              Map.of(1, 1),
              Collections.emptyList(),
              Collections.emptySet(),
              Collections.emptyMap(),
              Collections.unmodifiableCollection(new ArrayList<>()),
              Collections.unmodifiableList(new ArrayList<>()),
              Collections.unmodifiableSet(new HashSet<>()),
              Collections.unmodifiableMap(new HashMap<>()))
          .map(Object::getClass)
          .collect(Collectors.toUnmodifiableSet());

  /** The fields of a record that hold references. An accessor might return a copy instead. */
  private static final ClassValue<List<Field>> REFERENCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields =
              Arrays.stream(type.getDeclaredFields())
                  .filter(field -> !Modifier.isStatic(field.getModifiers()))
                  .filter(field -> !field.getType().isPrimitive())
                  .toList();
          fields.forEach(Field::trySetAccessible);
          return fields;
        }
      };

  private ImmutableValues() {}

  /** Returns whether no part of {@code value} can be modified. False if unknown. */
  static boolean isDeeplyImmutable(@Nullable Object value) {
    return isDeeplyImmutable(value, 0);
  }

  private static boolean isDeeplyImmutable(@Nullable Object value, int depth) {
    if (value == null || SCALAR_CLASSES.contains(value.getClass())) {
      return true;
    }
    boolean isUnmodifiable = UNMODIFIABLE_CLASSES.contains(value.getClass());
    return depth < MAX_DEPTH
        && switch (value) {
          case Enum<?> _ -> true;
          case Record record -> areFieldsImmutable(record, depth);
          case Optional<?> optional -> isDeeplyImmutable(optional.orElse(null), depth + 1);
          case Collection<?> elements -> isUnmodifiable && areAllImmutable(elements, depth);
          case Map<?, ?> map ->
              isUnmodifiable
                  && areAllImmutable(map.keySet(), depth)
                  && areAllImmutable(map.values(), depth);
          default ->
              !value.getClass().isArray() && value.getClass().getPackageName().equals("java.time");
        };
  }

  private static boolean areAllImmutable(Collection<?> elements, int depth) {
    return elements.stream().allMatch(element -> isDeeplyImmutable(element, depth + 1));
  }

  private static boolean areFieldsImmutable(Record record, int depth) {
    try {
      for (Field field : REFERENCE_FIELDS.get(record.getClass())) {
        if (!isDeeplyImmutable(field.get(record), depth + 1)) {
          return false;
        }
      }
      return true;
    } catch (IllegalAccessException e) {
      return false;
    }
  }
}
