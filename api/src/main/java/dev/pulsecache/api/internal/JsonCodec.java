package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Codec;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The default codec. Decoded lists, sets and maps are unmodifiable. */
public final class JsonCodec<T> implements Codec<T> {
  /**
   * An encoded value. Unless {@code isExact}, it may decode with other ignored fields, or with an
   * empty {@code Optional} for null.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never modified.
  public record Encoding(byte[] bytes, boolean isExact, Set<ChangedField> changedFields) {}

  private static final JsonMapper MAPPER = StrictJson.MAPPER;

  private final ObjectReader reader;
  private final ObjectReader strictReader;
  private final ObjectWriter writer;
  private final Consumer<Class<?>> classListener;

  /** The classes in encoded values, if the type has subtypes that no declaration lists. */
  private final Set<Class<?>> observedClasses = new HashSet<>();

  private volatile @Nullable RowSchema schema;
  private final boolean isMapType;
  private final @Nullable FlatRecordEncoder flatEncoder;
  private final Map<String, RecordComponent> components = new LinkedHashMap<>();

  /** Throws {@link IllegalArgumentException} if an encoded {@code type} would not decode. */
  public JsonCodec(Class<T> type) {
    var inspector = new TypeInspector(type, Set.of());
    schema = inspector.createSchema();
    isMapType = inspector.isMapType();
    classListener =
        inspector.hasUnlistedSubtypes() ? observed -> addObservedClass(type, observed) : _ -> {};
    reader = CanonicalJson.MAPPER.readerFor(type);
    strictReader = MAPPER.readerFor(type);
    writer = CanonicalJson.MAPPER.writerFor(type);
    flatEncoder = FlatRecordEncoder.tryCreate(type);
    if (type.isRecord()) {
      Map<String, String> jsonNames = new HashMap<>();
      MAPPER
          ._deserializationContext()
          .introspectBeanDescription(reader.getValueType())
          .findProperties()
          .forEach(property -> jsonNames.put(property.getInternalName(), property.getName()));
      for (RecordComponent component : type.getRecordComponents()) {
        components.put(jsonNames.getOrDefault(component.getName(), component.getName()), component);
      }
    }
  }

  private void addObservedClass(Class<T> type, Class<?> observed) {
    synchronized (observedClasses) {
      if (!observedClasses.contains(observed)) {
        Set<Class<?>> classes = new HashSet<>(observedClasses);
        classes.add(observed);
        schema = new TypeInspector(type, classes).createSchema();
        observedClasses.add(observed);
      }
    }
  }

  /** Returns whether {@code codec} encodes a type whose {@code @JsonValue} is a map of names. */
  public static boolean isMapType(Codec<?> codec) {
    return codec instanceof JsonCodec<?> json && json.isMapType;
  }

  /** Returns the fields that {@code codec} knows, or null if a write replaces all of its value. */
  public static @Nullable RowSchema findSchema(Codec<?> codec) {
    if (codec instanceof JsonCodec<?> json) {
      return json.schema;
    }
    return codec.equals(Codec.bytes()) ? null : RowSchema.CUSTOM;
  }

  /**
   * Encodes the argument of an update function. It includes the fields that {@code @JsonInclude}
   * omits, so that the store can tell a cleared field from one that the caller does not declare. If
   * the function could tell those fields from omitted ones, a mark of the type replaces them.
   */
  public static <A> byte[] encodeAllFields(Codec<A> codec, A value) {
    Encoding encoding = encodeWithoutOmissions(codec, value);
    if (encoding.isExact()) {
      return encoding.bytes();
    }
    byte[] sparse;
    try {
      sparse = encodePatch(codec, value);
    } catch (RoundTripException e) {
      if (!encoding.changedFields().isEmpty()) {
        throw e;
      }
      return encoding.bytes(); // An omitted null would decode as its field's initial value.
    }
    return Arrays.equals(sparse, encoding.bytes())
        ? sparse
        : MissingArgumentFields.appendTypeMark(codec, sparse);
  }

  /**
   * Encodes the argument of a write, in which an omitted field may keep a value and a null clear
   * it. Overrides {@code @JsonInclude} where that would turn one into the other.
   *
   * @throws IllegalArgumentException if no inclusion rule suits all fields, or as {@link
   *     #encodeRequest}
   */
  public static <A> byte[] encodePatch(Codec<A> codec, A value) {
    if (!(codec instanceof JsonCodec<A> json)) {
      return codec.encode(value);
    }
    byte[] bytes;
    try {
      Encoding encoding = json.encodeWith(json.writer, value);
      if (encoding.isExact()) {
        return encoding.bytes();
      }
      bytes = json.selectInclusion(value, encoding, AllFieldsJson.MAPPERS);
    } catch (IllegalArgumentException e) {
      return json.encodeGivenFields(value, PresenceWriter.EXACT_MAPPERS)
          .filter(given -> json.readsBackExactly(value, given))
          .orElseThrow(() -> e);
    }
    ValueComparator comparator = json.compareRequest(value, bytes);
    if (comparator.hasEqualPresenceFlags()) {
      return bytes;
    }
    return Stream.of(PresenceWriter.EXACT_MAPPERS, PresenceWriter.NULL_ONLY_MAPPERS)
        .flatMap(mappers -> json.encodeGivenFields(value, mappers).stream())
        // An empty Optional whose flag is not set must not become null.
        .filter(
            given ->
                json.compareRequest(value, given).getChangedFields().stream()
                    .filter(
                        changed -> AllFieldsJson.OPTIONAL_TYPES.contains(changed.field().getType()))
                    .allMatch(comparator.getChangedFields()::contains))
        .findFirst()
        .orElse(bytes);
  }

  /**
   * Encodes the argument of a read, with its {@link PresenceFlags}.
   *
   * @throws IllegalArgumentException if a field that is ignored only on output has a value
   */
  public static <A> byte[] encodeRequest(Codec<A> codec, A value) {
    Encoding encoding = encodeValue(codec, value);
    if (!encoding.isExact()
        && codec instanceof JsonCodec<A> json
        && !json.compareRequest(value, encoding.bytes()).hasEqualPresenceFlags()) {
      // The rule that omits least comes first, so that a null Optional reads back as it usually
      // does.
      for (JsonMapper mapper :
          Stream.of(PresenceWriter.EXACT_MAPPERS, PresenceWriter.NULL_ONLY_MAPPERS)
              .flatMap(mappers -> mappers.reversed().stream())
              .toList()) {
        byte[] given = json.encodeGivenFields(value, List.of(mapper)).orElse(null);
        if (given != null
            && encoding
                .changedFields()
                .containsAll(json.compareRequest(value, given).getChangedFields())) {
          return given;
        }
      }
    }
    return encoding.bytes();
  }

  private ValueComparator compareRequest(T value, byte[] json) {
    var comparator = new ValueComparator(classListener);
    comparator.checkWriteOnlyFields(value, reader.readValue(json), reader.getValueType());
    return comparator;
  }

  private boolean readsBackExactly(T value, byte[] json) {
    ValueComparator comparator = compareRequest(value, json);
    return comparator.hasEqualPresenceFlags() && comparator.getChangedFields().isEmpty();
  }

  private Optional<byte[]> encodeGivenFields(T value, List<JsonMapper> mappers) {
    for (JsonMapper mapper : mappers) {
      try {
        Encoding encoding = encodeWith(mapper.writerFor(reader.getValueType()), value);
        return Optional.of(selectInclusion(value, encoding, mappers));
      } catch (IllegalArgumentException | JacksonException e) {
        // The value does not read back under this rule.
      }
    }
    return Optional.empty();
  }

  /**
   * A field that changes under every inclusion rule does not depend on it, as a transient cache.
   */
  private byte[] selectInclusion(T value, Encoding preferred, List<JsonMapper> mappers) {
    Set<ChangedField> changedFields = preferred.changedFields();
    if (changedFields.isEmpty()) {
      return preferred.bytes();
    }
    Map<Set<ChangedField>, byte[]> jsonByChangedFields =
        new HashMap<>(Map.of(changedFields, preferred.bytes()));
    Set<ChangedField> alwaysChangedFields = new HashSet<>(changedFields);
    for (JsonMapper mapper : mappers) {
      var comparator = new ValueComparator(classListener);
      try {
        byte[] json = encodeWith(mapper.writerFor(reader.getValueType()), value, comparator);
        jsonByChangedFields.putIfAbsent(comparator.getChangedFields(), json);
        alwaysChangedFields.retainAll(comparator.getChangedFields());
      } catch (IllegalArgumentException | JacksonException e) {
        // The value does not read back under this rule.
      }
    }
    byte[] json = jsonByChangedFields.get(alwaysChangedFields);
    if (json == null) {
      throw new IllegalArgumentException(
          "the fields %s of %s would not read back, because its JSON cannot tell an omitted field from a cleared one; use Optional fields"
              .formatted(
                  changedFields.stream()
                      .map(changed -> changed.field().getName())
                      .distinct()
                      .sorted()
                      .toList(),
                  getTypeName()));
    }
    return json;
  }

  static <A> Encoding encodeWithoutOmissions(Codec<A> codec, A value) {
    if (codec instanceof JsonCodec<A> json && json.schema != null && json.flatEncoder == null) {
      try {
        return json.encodeWith(AllFieldsJson.MAPPER.writerFor(json.reader.getValueType()), value);
      } catch (IllegalArgumentException | JacksonException e) {
        // The type refuses an explicit null, or the value is invalid.
      }
    }
    return encodeValue(codec, value);
  }

  /** Like {@link Codec#encode}. A custom codec is trusted to be exact. */
  public static <V> Encoding encodeValue(Codec<V> codec, V value) {
    return codec instanceof JsonCodec<V> json
        ? json.encodeWith(json.writer, value)
        : new Encoding(codec.encode(value), /* isExact= */ true, Set.of());
  }

  @Override
  public byte[] encode(T value) {
    return encodeWith(writer, value).bytes();
  }

  private Encoding encodeWith(ObjectWriter valueWriter, T value) {
    var comparator = new ValueComparator(classListener);
    return new Encoding(
        encodeWith(valueWriter, value, comparator),
        comparator.isExact(),
        comparator.getChangedFields());
  }

  private byte[] encodeWith(ObjectWriter valueWriter, T value, ValueComparator comparator) {
    byte[] json = flatEncoder == null || value == null ? null : flatEncoder.tryEncode(value);
    if (json != null) {
      checkUnchanged(value, requireNonNull(flatEncoder).copyRecord(value), json, comparator);
      return json;
    }
    try {
      json = encodeAndCompare(checkNull(value), valueWriter, comparator);
    } catch (RoundTripException e) {
      throw new RoundTripException(
          requireNonNull(e.getMessage()), encodeUnchecked(valueWriter, value), e.getCause());
    }
    // Jackson's serializers see only run-time classes, so the comparison finds the declared types.
    Set<Object> sequenced = comparator.getSequencedCollections();
    if (sequenced == null) {
      return json;
    }
    comparator.enableOrderChecks();
    return encodeAndCompare(
        value, CollectionSorter.preserveOrder(valueWriter, sequenced), comparator);
  }

  /**
   * A comparison ends at its first difference, so only one with the value itself visits all of it.
   */
  private byte[] encodeUnchecked(ObjectWriter valueWriter, T value) {
    var comparator = new ValueComparator(_ -> {});
    var _ = comparator.findDifference(value, value, reader.getValueType());
    Set<Object> sequenced = comparator.getSequencedCollections();
    return (sequenced == null
            ? valueWriter
            : CollectionSorter.preserveOrder(valueWriter, sequenced))
        .writeValueAsBytes(value);
  }

  private byte[] encodeAndCompare(T value, ObjectWriter valueWriter, ValueComparator comparator) {
    byte[] json = valueWriter.writeValueAsBytes(value);
    if (!(value instanceof Long || value instanceof Integer || value instanceof Boolean)) {
      try {
        checkUnchanged(value, reader.readValue(json), json, comparator);
      } catch (JacksonException e) {
        throw new RoundTripException(
            "a value of %s would not decode: %s"
                .formatted(getTypeName(), JsonErrors.describeError(e, json).getMessage()),
            json,
            e);
      }
    }
    return json;
  }

  private void checkUnchanged(
      T value, @Nullable Object decoded, byte[] json, ValueComparator comparator) {
    String path = comparator.findDifference(value, decoded, reader.getValueType());
    if (path != null) {
      throw new RoundTripException(
          ("%s%s would not read back as it was written; declare its exact type, let its"
                  + " getter and its setter or constructor preserve it, rename a helper method"
                  + " of its name, or mark the field itself transient or @JsonIgnore")
              .formatted(getTypeName(), path),
          json,
          null);
    }
  }

  JavaType getType() {
    return reader.getValueType();
  }

  private String getTypeName() {
    return reader.getValueType().getRawClass().getName();
  }

  @Override
  public T decode(byte[] bytes) {
    return readValue(reader, bytes);
  }

  @Override
  public T decodeRequestBody(byte[] body) {
    return readValue(strictReader, body);
  }

  private T readValue(ObjectReader valueReader, byte[] bytes) {
    try {
      return checkNull(valueReader.readValue(bytes));
    } catch (JacksonException e) {
      throw JsonErrors.describeError(e, bytes);
    }
  }

  private T checkNull(T value) {
    if (value == null && !reader.getValueType().hasRawClass(Void.class)) {
      throw new IllegalArgumentException(
          "expected a " + reader.getValueType().getRawClass().getSimpleName() + ", found null");
    }
    return value;
  }

  @Override
  public boolean isShareable(T value) {
    return ImmutableValues.isDeeplyImmutable(value);
  }

  @Override
  public String getContentType() {
    return "application/json";
  }

  /** Maps parameters to record components. Any other type takes the parameter {@code value}. */
  @Override
  public T decodeParameters(Map<String, List<String>> parameters) {
    Class<?> type = reader.getValueType().getRawClass();
    Collection<String> names = type.isRecord() ? components.keySet() : List.of("value");
    for (String name : parameters.keySet()) {
      if (!names.contains(name)) {
        throw new IllegalArgumentException("unknown parameter '" + name + "'; expected " + names);
      }
    }
    try {
      if (!type.isRecord()) {
        return checkNull(
            strictReader.readValue(parseParameter(parameters, "value", type, type == Void.class)));
      }
      ObjectNode object = MAPPER.createObjectNode();
      components.forEach(
          (name, component) -> {
            boolean optional = StrictJson.isOptional(component.getAnnotatedType());
            object.set(
                name, parseParameter(parameters, name, component.getGenericType(), optional));
          });
      return strictReader.readValue(object);
    } catch (JacksonException e) {
      throw JsonErrors.describeError(e, null);
    }
  }

  private static JsonNode parseParameter(
      Map<String, List<String>> parameters, String name, Type declaredType, boolean optional) {
    List<String> values = parameters.get(name);
    if (values == null || values.isEmpty()) {
      if (optional) {
        return MAPPER.nullNode();
      }
      throw new IllegalArgumentException("missing parameter '" + name + "'");
    }
    JavaType javaType = MAPPER.constructType(declaredType);
    Class<?> type =
        (javaType.hasRawClass(Optional.class) ? javaType.containedTypeOrUnknown(0) : javaType)
            .getRawClass();
    String first = values.getFirst();
    if (values.size() == 1
        && type != String.class
        && (first.startsWith("[") || first.startsWith("{"))) {
      try {
        return MAPPER.reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).readTree(first);
      } catch (JacksonException e) {
        throw new IllegalArgumentException(
            "parameter '" + name + "' is not JSON: " + e.getOriginalMessage(), e);
      }
    }
    if (Collection.class.isAssignableFrom(type) || (type.isArray() && type != byte[].class)) {
      ArrayNode array = MAPPER.createArrayNode();
      values.forEach(array::add);
      return array;
    }
    if (values.size() > 1) {
      throw new IllegalArgumentException("parameter '" + name + "' is repeated: " + values);
    }
    return MAPPER.stringNode(first);
  }
}
