package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The types of the fields of a plain row type without maps. Such types share a fingerprint, so this
 * is how the store notices that another version has changed the type of a field: a writer must be
 * able to hold the stored value of each field that it declares.
 *
 * <p>A type is described as the simple name of one of the {@link PlainScalars}, as {@code Enum}, as
 * {@code [} and the type of the elements, or as {@code #} and an index in {@code records}. The
 * prefix {@code !} marks a primitive, which cannot hold null.
 *
 * @param records for each record, the types of its components by name
 * @param sets the collections that are sets, as {@link #formatPosition} names them. Commit 6b072c2a
 *     neither sends nor reads it.
 */
record RowShape(String root, List<Map<String, String>> records, Set<String> sets) {
  private static final String ENUM = "Enum";

  /** Jackson writes this enum as a number. */
  private static final String MONTH = "Month";

  /** A set of these types is stored in the order of its elements' text. */
  private static final Set<String> SORTED_TYPES = Set.of(ENUM, "String", "Integer", "Long", "UUID");

  /** The JSON of these common classes is their {@code toString}, which is faster than Jackson. */
  private static final Map<Class<?>, Function<String, ?>> PARSERS =
      Map.of(
          Float.class, Float::valueOf,
          Double.class, Double::valueOf,
          Short.class, Short::valueOf,
          Byte.class, Byte::valueOf,
          BigInteger.class, BigInteger::new,
          BigDecimal.class, BigDecimal::new,
          UUID.class, UUID::fromString,
          Instant.class, Instant::parse,
          LocalDate.class, LocalDate::parse);

  RowShape {
    sets = requireNonNullElse(sets, Set.of());
  }

  static RowShape create(PlainType type) {
    List<PlainType.RecordOf> types = new ArrayList<>();
    String root = describeType(type, types);
    List<Map<String, String>> records = new ArrayList<>();
    Set<String> sets = new HashSet<>();
    while (records.size() < types.size()) {
      Map<String, String> components = new TreeMap<>();
      for (PlainType.Component component : types.get(records.size()).components) {
        String prefix = component.field().getType().isPrimitive() ? "!" : "";
        components.put(component.field().getName(), prefix + describeType(component.type(), types));
        listSetTypes(component.type())
            .forEach(
                set ->
                    sets.add(
                        formatPosition(
                            records.size(),
                            component.field().getName(),
                            describeType(set, types))));
      }
      records.add(components);
    }
    return new RowShape(root, records, sets);
  }

  /** Arrays are compared by identity, so a set that contains one may repeat an element. */
  private static Stream<PlainType> listSetTypes(PlainType type) {
    return switch (type) {
      case PlainType.OptionalOf(PlainType content) -> listSetTypes(content);
      case PlainType.CollectionOf(PlainType element, boolean isSet) ->
          Stream.concat(
              isSet && !containsArray(element, new HashSet<>()) ? Stream.of(type) : Stream.empty(),
              listSetTypes(element));
      default -> Stream.empty();
    };
  }

  private static boolean containsArray(PlainType type, Set<PlainType> visitedRecords) {
    return switch (type) {
      case PlainType.Scalar(Class<?> scalar) -> scalar.isArray();
      case PlainType.OptionalOf(PlainType content) -> containsArray(content, visitedRecords);
      case PlainType.CollectionOf(PlainType element, _) -> containsArray(element, visitedRecords);
      case PlainType.MapOf _ -> throw new IllegalArgumentException("a map has no row shape");
      case PlainType.RecordOf record ->
          visitedRecords.add(record)
              && record.components.stream()
                  .anyMatch(component -> containsArray(component.type(), visitedRecords));
    };
  }

  /** {@code type} tells apart the levels of nested collections. */
  private static String formatPosition(int recordIndex, @Nullable String name, String type) {
    return recordIndex + "." + name + type;
  }

  /** Appends a record that {@code types} lacks. */
  private static String describeType(PlainType type, List<PlainType.RecordOf> types) {
    return switch (type) {
      case PlainType.Scalar(Class<?> scalar) ->
          scalar.isEnum() && scalar != Month.class ? ENUM : scalar.getSimpleName();
      case PlainType.OptionalOf(PlainType content) -> describeType(content, types);
      case PlainType.CollectionOf(PlainType element, _) -> "[" + describeType(element, types);
      case PlainType.MapOf _ -> throw new IllegalArgumentException("a map has no row shape");
      case PlainType.RecordOf record -> {
        if (!types.contains(record)) {
          types.add(record);
        }
        yield "#" + types.indexOf(record);
      }
    };
  }

  static RowShape parse(String text) {
    return CanonicalJson.MAPPER.readValue(text, RowShape.class);
  }

  String format() {
    return CanonicalJson.MAPPER.writeValueAsString(this);
  }

  /** Describes a value of the row {@code json} that its field cannot hold, or returns null. */
  @Nullable String findMismatch(byte[] json) {
    try (JsonParser parser = CanonicalJson.MAPPER.createParser(json)) {
      parser.nextToken();
      return findMismatch(0, null, root, json, parser);
    }
  }

  /** Consumes the value at the parser's current token, unless it finds a mismatch. */
  private @Nullable String findMismatch(
      int recordIndex, @Nullable String name, String type, byte[] json, JsonParser parser) {
    boolean isPrimitive = type.charAt(0) == '!';
    String mismatch = null;
    if (type.charAt(0) == '#' && parser.isExpectedStartObjectToken()) {
      int index = Integer.parseInt(type, 1, type.length(), 10);
      Map<String, String> components = records.get(index);
      while (mismatch == null && parser.nextName() != null) {
        String componentName = parser.currentName();
        String componentType = components.get(componentName);
        parser.nextToken();
        if (componentType == null) {
          parser.skipChildren();
        } else {
          mismatch = findMismatch(index, componentName, componentType, json, parser);
        }
      }
    } else if (type.charAt(0) == '[' && parser.isExpectedStartArrayToken()) {
      String elementType = type.substring(1);
      boolean isSet = !sets.isEmpty() && sets.contains(formatPosition(recordIndex, name, type));
      List<String> elements = new ArrayList<>();
      while (mismatch == null && parser.nextToken() != JsonToken.END_ARRAY) {
        int start = isSet ? (int) parser.currentTokenLocation().getByteOffset() : 0;
        mismatch = findMismatch(recordIndex, name, elementType, json, parser);
        if (isSet) {
          parser.finishToken();
          int end = (int) parser.currentLocation().getByteOffset();
          elements.add(new String(json, start, end - start, UTF_8));
        }
      }
      if (mismatch == null && isSet && !isPreservedBySet(elements, elementType)) {
        mismatch =
            "its field '" + name + "' has duplicates or an order that this writer's Set would lose";
      }
    } else if (parser.hasToken(JsonToken.VALUE_NULL)
        ? isPrimitive
        : !holdsScalar(type.substring(isPrimitive ? 1 : 0), parser)) {
      // The value itself may be private data.
      mismatch =
          "%s does not fit this writer's %s"
              .formatted(
                  name == null ? "its value" : "its field '" + name + "'",
                  switch (type.charAt(0)) {
                    case '#' -> "record";
                    case '[' -> "collection";
                    case '!' -> "primitive " + type.substring(1);
                    default -> type;
                  });
    }
    return mismatch;
  }

  /** The order of a text with a Unicode escape depends on how the writer escapes it. */
  private static boolean isPreservedBySet(List<String> elements, String elementType) {
    if (!SORTED_TYPES.contains(elementType)
        || elements.stream().anyMatch(element -> element.contains("\\u"))) {
      return new HashSet<>(elements).size() == elements.size();
    }
    return IntStream.range(1, elements.size())
        .allMatch(index -> elements.get(index - 1).compareTo(elements.get(index)) < 0);
  }

  /**
   * A name decodes exactly or not at all. Jackson would trim any other string, and read it as null
   * or as an ordinal.
   */
  private static boolean isConstantName(String text) {
    return !text.isEmpty()
        && Character.isJavaIdentifierStart(text.codePointAt(0))
        && text.equals(text.trim());
  }

  /** Returns whether decoding the current token as {@code type} and encoding it preserves it. */
  private static boolean holdsScalar(String type, JsonParser parser) {
    JsonToken token = parser.currentToken();
    if (type.equals(ENUM)) {
      return token == JsonToken.VALUE_STRING && isConstantName(requireNonNull(parser.getString()));
    }
    Class<?> scalarClass = type.equals(MONTH) ? Month.class : PlainScalars.findClass(type);
    if (scalarClass == null || !token.isScalarValue()) {
      return false;
    }
    if (scalarClass == String.class || scalarClass == Boolean.class) {
      return scalarClass == String.class ? token == JsonToken.VALUE_STRING : token.isBoolean();
    }
    if ((scalarClass == Integer.class || scalarClass == Long.class) && token.isNumeric()) {
      JsonParser.NumberType storedType = parser.getNumberType();
      return storedType == JsonParser.NumberType.INT
          || (storedType == JsonParser.NumberType.LONG && scalarClass == Long.class);
    }
    Object stored = JsonTrees.readValue(parser);
    String storedText = requireNonNull(parser.getString());
    Function<String, ?> textParser = PARSERS.get(scalarClass);
    try {
      if (textParser != null
          && token.isNumeric() == Number.class.isAssignableFrom(scalarClass)
          && textParser.apply(storedText).toString().equals(storedText)) {
        return true;
      }
      Object decoded = CanonicalJson.MAPPER.readValue(JsonTrees.formatTree(stored), scalarClass);
      Object rewritten = JsonTrees.parseTree(CanonicalJson.MAPPER.writeValueAsBytes(decoded));
      return stored.equals(rewritten);
    } catch (JacksonException | IllegalArgumentException | DateTimeException e) {
      return false;
    }
  }
}
