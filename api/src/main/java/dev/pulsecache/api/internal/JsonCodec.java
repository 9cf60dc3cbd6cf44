package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Codec;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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
   * An encoded value. Unless {@code isExact}, see {@link ValueComparator#hasChangedOptionalField}.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never modified.
  private record Encoding(byte[] bytes, boolean isExact) {}

  /** A query parameter. {@code type} is that of its content if it is an {@code Optional}. */
  private record Parameter(String name, Class<?> type, boolean isOptional) {
    static Parameter create(String name, Type declaredType, boolean isOptional) {
      JavaType type = MAPPER.constructType(declaredType);
      JavaType content = type.hasRawClass(Optional.class) ? type.containedTypeOrUnknown(0) : type;
      return new Parameter(name, content.getRawClass(), isOptional);
    }
  }

  private record Declaration(Set<Class<?>> classes, long fingerprint) {}

  /** Never computed for a response, whose ignored fields may lead to any class. */
  private static final ClassValue<Declaration> DECLARATIONS =
      new ClassValue<>() {
        @Override
        protected Declaration computeValue(Class<?> type) {
          JavaType javaType = CanonicalJson.MAPPER.constructType(type);
          return new Declaration(
              TypeGraph.listClasses(javaType),
              Fingerprints.computeFingerprint(javaType, /* isJson= */ true));
        }
      };

  private static final JsonMapper MAPPER = StrictJson.MAPPER;
  private static final String VALUE_PARAMETER = "value";

  private final ObjectReader reader;
  private final ObjectReader rowReader;
  private final ObjectReader strictReader;
  private final ObjectWriter writer;
  private final ObjectWriter argumentWriter;
  private final Consumer<Class<?>> classListener;
  private final PlainTypes.@Nullable Facts plainFacts;

  /** The classes in encoded values, if the type has subtypes that no declaration lists. */
  private final Set<Class<?>> observedClasses = new HashSet<>();

  private volatile @Nullable RowSchema schema;
  private final boolean hasUnlistedSubtypes;
  private final boolean isMapType;
  private final @Nullable RenameMarks renameMarks;
  private final @Nullable SkippedFields skippedFields;
  private final Map<String, Parameter> parametersByName = new LinkedHashMap<>();

  /** Throws {@link IllegalArgumentException} if an encoded {@code type} would not decode. */
  public JsonCodec(Class<T> type) {
    var inspector = new TypeInspector(type, Set.of());
    schema = inspector.createSchema();
    hasUnlistedSubtypes = inspector.hasUnlistedSubtypes();
    isMapType = inspector.isMapType();
    classListener = hasUnlistedSubtypes ? observed -> addObservedClass(type, observed) : _ -> {};
    plainFacts = PlainTypes.findFacts(CanonicalJson.MAPPER.constructType(type));
    JsonMapper mapper = plainFacts == null ? CanonicalJson.MAPPER : PlainJson.MAPPER;
    skippedFields = schema == null ? null : inspector.createSkippedFields(schema);
    rowReader = mapper.readerFor(type);
    reader = skippedFields == null ? rowReader : rowReader.withHandler(skippedFields);
    renameMarks = schema == null ? null : new RenameMarks(schema);
    strictReader = MAPPER.readerFor(type);
    writer = mapper.writerFor(type);
    argumentWriter = ArgumentJson.MAPPER.writerFor(type);
    if (type.isRecord()) {
      Map<String, String> jsonNames = new HashMap<>();
      JacksonInternals.createDecodingContext()
          .introspectBeanDescription(reader.getValueType())
          .findProperties()
          .forEach(property -> jsonNames.put(property.getInternalName(), property.getName()));
      for (RecordComponent component : type.getRecordComponents()) {
        String name = jsonNames.getOrDefault(component.getName(), component.getName());
        boolean isOptional = StrictJson.isOptional(component.getAnnotatedType());
        parametersByName.put(name, Parameter.create(name, component.getGenericType(), isOptional));
      }
    } else {
      parametersByName.put(
          VALUE_PARAMETER, Parameter.create(VALUE_PARAMETER, type, type == Void.class));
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

  /** Returns the fields that {@code codec} knows, or null if a write replaces all of its value. */
  public static @Nullable RowSchema findSchema(Codec<?> codec) {
    if (codec instanceof JsonCodec<?> json) {
      return json.schema;
    }
    return codec.equals(Codec.bytes()) ? null : RowSchema.CUSTOM;
  }

  /** Returns whether the type of {@code codec} is encoded as the map that it wraps. */
  static boolean isMapType(Codec<?> codec) {
    return codec instanceof JsonCodec<?> json && json.isMapType;
  }

  boolean isPlain() {
    return plainFacts != null;
  }

  /**
   * Returns the text of the type's {@link RowShape}, or null unless it is plain and has no map. The
   * store could not tell a map's removed entry from a field of the record that has replaced it.
   */
  @Nullable String findShape() {
    return plainFacts == null || plainFacts.containsMap()
        ? null
        : RowShape.create(plainFacts.type()).format();
  }

  long getFingerprint() {
    return DECLARATIONS.get(getType().getRawClass()).fingerprint();
  }

  Set<Class<?>> getDeclaredClasses() {
    return DECLARATIONS.get(getType().getRawClass()).classes();
  }

  /**
   * Returns a fingerprint that also covers the classes in {@code value} that no declaration lists.
   */
  long computeFingerprintWithSubtypes(T value) {
    Set<Class<?>> classes = new HashSet<>();
    var _ = new ValueComparator(classes::add).findDifference(value, value, getType());
    classes.removeAll(getDeclaredClasses());
    return classes.isEmpty()
        ? getFingerprint()
        : Fingerprints.combineFingerprints(
            getFingerprint(), classes.stream().map(CustomCodecTypes::getFingerprint).toList());
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code codec} is a JSON codec whose type cannot be a
   * request, an argument or a row; see {@link EncodedState}. A custom codec is trusted.
   */
  public static void checkStateIsEncoded(Codec<?> codec) {
    if (codec instanceof JsonCodec<?> json && json.plainFacts == null) {
      json.getDeclaredClasses().forEach(json::checkClass);
    }
  }

  private void checkClass(Class<?> type) {
    EncodedState.checkNoOmittedField(type, getType());
  }

  /**
   * Encodes a request or the argument of an update function. A null {@code Optional} field is
   * omitted, and every other field is written whatever its {@code @JsonInclude}, so that the
   * receiver can tell an omitted field from a cleared one.
   *
   * @throws IllegalArgumentException if the receiver would get another value
   */
  public static <A> byte[] encodeArgument(Codec<A> codec, A value) {
    return codec instanceof JsonCodec<A> json
        ? json.encodeArgument(value)
        : CustomRoundTrips.encodeChecked(codec, value);
  }

  /** Encodes the fields that {@link #encodeArgument} omits too, without any check. */
  static <A> byte[] encodeAllFields(Codec<A> codec, A value) {
    return codec instanceof JsonCodec<A> json && json.plainFacts == null
        ? ArgumentJson.ALL_FIELDS_MAPPER.writerFor(json.getType()).writeValueAsBytes(value)
        : codec.encode(value);
  }

  private byte[] encodeArgument(T value) {
    if (plainFacts != null) {
      return encode(value);
    }
    Encoding encoding;
    try {
      encoding = encodeState(argumentWriter, value, this::checkClass);
    } catch (RoundTripException e) {
      encoding =
          encodeState(
              writer,
              value,
              this::checkClass); // A type may refuse the explicit nulls that it omits.
      if (!encoding.isExact()) {
        throw e;
      }
    }
    return encoding.bytes();
  }

  /** Encodes the value of a row. Unlike {@link #encode}, it checks the classes of open subtypes. */
  public static <V> byte[] encodeRow(Codec<V> codec, V value) {
    return codec instanceof JsonCodec<V> json && json.plainFacts == null
        ? markRenames(json, json.encodeState(json.writer, value, json::checkRowClass).bytes())
        : CustomRoundTrips.encodeChecked(codec, value);
  }

  /** Returns the bytes that {@link #encodeRow} does, without the checks that only a write needs. */
  public static <V> byte[] encodeExpectation(Codec<V> codec, V value) {
    return markRenames(codec, codec.encode(value));
  }

  static byte[] markRenames(Codec<?> codec, byte[] encoded) {
    return codec instanceof JsonCodec<?> json && json.renameMarks != null
        ? json.renameMarks.appendMarks(encoded)
        : encoded;
  }

  /** The fingerprint covers the declared classes, and the schema those with a class name as id. */
  private void checkRowClass(Class<?> type) {
    checkClass(type);
    if (!hasUnlistedSubtypes && !getDeclaredClasses().contains(type)) {
      throw new IllegalArgumentException(
          ("a row of %s contains %s, which its declaration does not list, so the store could not"
                  + " protect its fields; make its supertype sealed, or list it in @JsonSubTypes")
              .formatted(getTypeName(), type.getName()));
    }
  }

  private Encoding encodeState(ObjectWriter valueWriter, T value, Consumer<Class<?>> classCheck) {
    var comparator = new ValueComparator(classListener.andThen(classCheck));
    byte[] json = encodeChecked(valueWriter, value, comparator);
    return new Encoding(json, !comparator.hasChangedOptionalField());
  }

  @Override
  public byte[] encode(T value) {
    if (plainFacts != null && value != null) {
      // Jackson goes first, because it bounds the depth.
      byte[] json = writer.writeValueAsBytes(value);
      if (plainFacts.type().isLossless(value)) {
        return json;
      }
    }
    return encodeChecked(writer, value, new ValueComparator(classListener));
  }

  /** Decodes the result, and throws {@link RoundTripException} if it differs from {@code value}. */
  private byte[] encodeChecked(ObjectWriter valueWriter, T value, ValueComparator comparator) {
    byte[] json;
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
    try {
      checkUnchanged(value, reader.readValue(json), json, comparator);
    } catch (JacksonException e) {
      throw new RoundTripException(
          "a value of %s would not decode: %s"
              .formatted(getTypeName(), JsonErrors.describeError(e, json).getMessage()),
          json,
          e);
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
                  + " of its name, or mark the field @Derived if no result depends on it")
              .formatted(getTypeName(), path),
          json,
          null);
    }
  }

  public JavaType getType() {
    return reader.getValueType();
  }

  private String getTypeName() {
    return reader.getValueType().getRawClass().getName();
  }

  /**
   * Returns whether {@code codec} is the JSON codec of the class of {@code value}, and that class
   * is plain. All such codecs give a deeply immutable value the same bytes.
   */
  public static boolean isPlainCodecOf(Codec<?> codec, Object value) {
    return codec instanceof JsonCodec<?> json
        && json.plainFacts != null
        && json.getType().hasRawClass(value.getClass());
  }

  @Override
  public T decode(byte[] bytes) {
    if (renameMarks != null) {
      renameMarks.checkRow(bytes, getType().getRawClass());
    }
    return readValue(rowReader, bytes);
  }

  /**
   * Decodes a handler's response.
   *
   * @throws TypeConflictException if the handler's type seems to have renamed a field
   */
  public static <R> R decodeResponse(Codec<R> codec, byte[] bytes) {
    return codec instanceof JsonCodec<R> json
        ? json.decodeChecked(bytes, /* isRequest= */ false)
        : codec.decode(bytes);
  }

  /**
   * Decodes the result of {@link #encodeArgument} for a handler.
   *
   * @throws TypeConflictException if the caller has set a field that the handler's type lacks
   */
  public static <A> A decodeArgument(Codec<A> codec, byte[] bytes) {
    return codec instanceof JsonCodec<A> json
        ? json.decodeChecked(bytes, /* isRequest= */ true)
        : codec.decode(bytes);
  }

  private T decodeChecked(byte[] bytes, boolean isRequest) {
    if (skippedFields == null) {
      return readValue(reader, bytes);
    }
    long skipCount = skippedFields.getSkipCount();
    T value = readValue(reader, bytes);
    if (skippedFields.getSkipCount() != skipCount) {
      skippedFields.checkJson(bytes, getType().getRawClass().getSimpleName(), isRequest);
    }
    return value;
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

  /** Returns whether the type is a {@link PlainType} whose decoded values no caller can modify. */
  @Override
  public boolean isImmutable() {
    return plainFacts != null && plainFacts.isDeeplyImmutable();
  }

  @Override
  public boolean isShareable(T value) {
    return isImmutable() || ImmutableValues.isDeeplyImmutable(value);
  }

  @Override
  public boolean preservesValues() {
    return true;
  }

  @Override
  public String getContentType() {
    return "application/json";
  }

  /** Maps parameters to record components. Any other type takes the parameter {@code value}. */
  @Override
  public T decodeParameters(Map<String, List<String>> parameters) {
    Collection<String> names = parametersByName.keySet();
    for (String name : parameters.keySet()) {
      if (!names.contains(name)) {
        throw new IllegalArgumentException("unknown parameter '" + name + "'; expected " + names);
      }
    }
    try {
      ObjectNode object = MAPPER.createObjectNode();
      parametersByName.forEach(
          (name, parameter) -> object.set(name, parseParameter(parameter, parameters.get(name))));
      return checkNull(
          strictReader.readValue(getType().isRecordType() ? object : object.get(VALUE_PARAMETER)));
    } catch (JacksonException e) {
      throw JsonErrors.describeError(e, null);
    }
  }

  private static JsonNode parseParameter(Parameter parameter, @Nullable List<String> values) {
    String name = parameter.name;
    if (values == null || values.isEmpty()) {
      if (parameter.isOptional) {
        return MAPPER.nullNode();
      }
      throw new IllegalArgumentException("missing parameter '" + name + "'");
    }
    Class<?> type = parameter.type;
    String first = values.getFirst();
    if (values.size() == 1
        && type != String.class
        && (first.startsWith("[") || first.startsWith("{"))) {
      try {
        JsonNode tree =
            MAPPER.reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).readTree(first);
        if (BoundedNumbers.hasNumberOutOfRange(tree)) {
          throw new IllegalArgumentException(
              "parameter '%s' has a number with an exponent outside -%d to %<d"
                  .formatted(name, BoundedNumbers.MAX_SCALE));
        }
        return tree;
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
