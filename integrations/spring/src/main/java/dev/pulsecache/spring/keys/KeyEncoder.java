package dev.pulsecache.spring.keys;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.URI;
import java.net.URL;
import java.nio.charset.Charset;
import java.sql.Timestamp;
import java.time.ZoneId;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Currency;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TimeZone;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a value by its class and content, so that code which treats two values differently gets
 * different encodings. Collections keep their order, and other objects are encoded field by field.
 * An encoding is only compared, never decoded.
 */
public final class KeyEncoder {
  private static final int MAX_DEPTH = 64;
  private static final int MAX_VALUE_COUNT = 1_000_000;

  private static final Pattern IMMUTABLE_COLLECTION_CLASS =
      Pattern.compile(
          "java\\.util\\.(ImmutableCollections|Collections\\$(Empty|Singleton|Unmodifiable))");

  /** Spring Security stamps it on every request with stateless credentials. */
  private static final String IGNORED_FIELD =
      "org.springframework.security.core.authority.FactorGrantedAuthority.issuedAt";

  /** The instance fields that classes outside the JDK declare, inherited ones included. */
  static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          if (isJdkClass(type)) {
            return List.of();
          }
          List<Field> fields = new ArrayList<>(get(type.getSuperclass()));
          Stream.of(type.getDeclaredFields())
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .filter(field -> !IGNORED_FIELD.equals(type.getName() + "." + field.getName()))
              .peek(Field::trySetAccessible)
              .forEach(fields::add);
          return List.copyOf(fields);
        }
      };

  private final StringBuilder output = new StringBuilder();
  private final IdentityHashMap<Object, Integer> ancestorDepths = new IdentityHashMap<>(4);
  private final Set<Object> mutableValues = Collections.newSetFromMap(new IdentityHashMap<>(4));
  private int valueCount;
  private @Nullable List<Object> visitedParts;

  private final boolean encodesCollectionClass;

  private KeyEncoder(boolean encodesCollectionClass) {
    this.encodesCollectionClass = encodesCollectionClass;
  }

  /** Returns null if {@code value} is too large, or holds JDK state such as a stream or a lock. */
  public static @Nullable String encodeValue(@Nullable Object value) {
    return new KeyEncoder(true).encodeRoot(value);
  }

  /**
   * Like {@link #encodeValue}, but only tells lists, sets and maps of the JDK apart. Unlike {@code
   * equals}, it sees the order of a set, every field of an entity, and repeated references to a
   * mutable object.
   */
  public static @Nullable String encodeContent(@Nullable Object value) {
    return new KeyEncoder(false).encodeRoot(value);
  }

  /** Lists {@code value} and its parts that an encoding covers. */
  public static List<Object> listParts(Object value) {
    List<Object> parts = new ArrayList<>();
    var encoder = new KeyEncoder(true);
    encoder.visitedParts = parts;
    var _ = encoder.encodeRoot(value);
    return parts;
  }

  private @Nullable String encodeRoot(@Nullable Object value) {
    try {
      return appendValue(value) ? output.toString() : null;
    } catch (IllegalAccessException | RuntimeException _) {
      return null; // A field is inaccessible, or another thread is modifying a collection.
    }
  }

  private boolean appendValue(@Nullable Object value) throws IllegalAccessException {
    if (value == null) {
      output.append('-');
      return true;
    } else if (visitedParts != null) {
      visitedParts.add(value);
    }
    boolean isJdkCollection =
        (value instanceof Collection || value instanceof Map) && isJdkClass(value.getClass());
    if (encodesCollectionClass || !isJdkCollection) {
      output.append(value.getClass().getName()).append(' ');
    } else {
      output.append(value instanceof Map ? 'M' : value instanceof Set ? 'S' : 'L');
    }
    if (!encodesCollectionClass && isMutable(value) && !mutableValues.add(value)) {
      output.append('&'); // A copy would not share a change.
    }
    String text = formatScalar(value);
    if (text != null) {
      output.append(text.length()).append(':').append(text);
      return ++valueCount <= MAX_VALUE_COUNT;
    }
    Integer cycleDepth = ancestorDepths.putIfAbsent(value, ancestorDepths.size());
    if (cycleDepth != null) {
      output.append('^').append(cycleDepth).append(';');
      return true;
    }
    output.append('(');
    boolean isEncoded =
        ++valueCount <= MAX_VALUE_COUNT
            && ancestorDepths.size() <= MAX_DEPTH
            && appendContent(value);
    output.append(')');
    ancestorDepths.remove(value);
    return isEncoded;
  }

  public static boolean isMutable(Object value) {
    Class<?> type = value.getClass();
    if (type.isArray()) {
      return Array.getLength(value) > 0;
    } else if (value instanceof Collection || value instanceof Map) {
      return !IMMUTABLE_COLLECTION_CLASS.matcher(type.getName()).lookingAt();
    }
    return value instanceof Date
        || (!(value instanceof Enum)
            && FIELDS.get(type).stream()
                .anyMatch(field -> !Modifier.isFinal(field.getModifiers())));
  }

  @SuppressWarnings("JavaUtilDate") // Applications pass dates.
  private static @Nullable String formatScalar(Object value) {
    if (value instanceof Enum<?> constant) {
      return constant.name();
    }
    if (!isJdkClass(value.getClass())) {
      return null;
    }
    return switch (value) {
      case String _,
          Boolean _,
          Character _,
          Byte _,
          Short _,
          Integer _,
          Long _,
          Float _,
          Double _,
          BigDecimal _,
          BigInteger _,
          UUID _,
          TemporalAccessor _,
          TemporalAmount _,
          ZoneId _,
          Locale _,
          Currency _,
          Charset _,
          URI _,
          URL _,
          InetAddress _,
          Class<?> _,
          OptionalInt _,
          OptionalLong _,
          OptionalDouble _ ->
          value.toString();
      case Timestamp timestamp -> timestamp.toInstant().toString();
      case Date date -> Long.toString(date.getTime());
      case TimeZone zone -> zone.getID() + " " + zone.getRawOffset();
      case Comparator<?> order
          when order.equals(String.CASE_INSENSITIVE_ORDER)
              || order.equals(Comparator.reverseOrder()) ->
          "";
      case byte[] bytes -> Base64.getEncoder().encodeToString(bytes);
      default -> null;
    };
  }

  private boolean appendContent(Object value) throws IllegalAccessException {
    Class<?> type = value.getClass();
    List<@Nullable Object> parts = new ArrayList<>();
    if (type.isArray()) {
      for (int index = 0; index < Array.getLength(value); index++) {
        parts.add(Array.get(value, index));
      }
    } else {
      // This comes first, since a map may store its entry set in a field when it is iterated.
      if (hasJdkState(type) && !addJdkContent(value, parts)) {
        return false;
      }
      for (Field field : FIELDS.get(type)) {
        parts.add(field.get(value));
      }
    }
    for (Object part : parts) {
      if (!appendValue(part)) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasJdkState(Class<?> type) {
    if (isJdkClass(type)) {
      return true;
    }
    Class<?> superclass = type.getSuperclass();
    return superclass != Object.class && superclass != Record.class && hasJdkState(superclass);
  }

  private static boolean addJdkContent(Object value, List<@Nullable Object> parts)
      throws IllegalAccessException {
    if (value instanceof Optional<?> optional) {
      return parts.add(optional.orElse(null));
    }
    List<@Nullable Object> hiddenState =
        value instanceof Collection || value instanceof Map
            ? JdkCollections.listHiddenState(value)
            : null;
    if (hiddenState == null) {
      return false;
    } else if (!hiddenState.isEmpty()) {
      parts.add(new HiddenState(hiddenState));
    }
    if (value instanceof Map<?, ?> map) {
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        parts.add(entry.getKey());
        parts.add(entry.getValue());
      }
    } else {
      parts.addAll((Collection<?>) value);
    }
    return true;
  }

  /** Separates a collection's comparator or defaults from its elements. */
  private record HiddenState(List<@Nullable Object> values) {}

  @SuppressWarnings("ReferenceEquality") // Class loaders are compared by identity.
  public static boolean isJdkClass(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader == ClassLoader.getPlatformClassLoader();
  }
}
