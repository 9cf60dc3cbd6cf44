package dev.pulsecache.api;

import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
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
final class JsonCodec<T> implements Codec<T> {
  private static final JsonMapper MAPPER = CanonicalJson.createMapper();

  private final ObjectReader reader;
  private final ObjectWriter writer;
  private final boolean immutable;
  private final @Nullable FlatRecordEncoder flatEncoder;
  private final Map<String, RecordComponent> components = new LinkedHashMap<>();

  JsonCodec(Class<T> type) {
    reader = MAPPER.readerFor(type);
    writer = MAPPER.writerFor(type);
    immutable = CanonicalJson.isDeeplyImmutable(type);
    flatEncoder = FlatRecordEncoder.tryCreate(type);
    if (type.isRecord()) {
      Arrays.stream(type.getRecordComponents())
          .forEach(component -> components.put(component.getName(), component));
    }
  }

  @Override
  public byte[] encode(T value) {
    byte[] json = flatEncoder == null || value == null ? null : flatEncoder.tryEncode(value);
    return json != null ? json : writer.writeValueAsBytes(checkNull(value));
  }

  @Override
  public T decode(byte[] bytes) {
    try {
      return checkNull(reader.readValue(bytes));
    } catch (JacksonException e) {
      throw describeError(e);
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
  public boolean isImmutable() {
    return immutable;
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
        return reader.readValue(parseParameter(parameters, "value", type, type == Void.class));
      }
      ObjectNode object = MAPPER.createObjectNode();
      components.forEach(
          (name, component) -> {
            boolean optional =
                component.getType() == Optional.class
                    || component.getAnnotatedType().isAnnotationPresent(Nullable.class);
            object.set(
                name, parseParameter(parameters, name, component.getGenericType(), optional));
          });
      return reader.readValue(object);
    } catch (JacksonException e) {
      throw describeError(e);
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

  private static IllegalArgumentException describeError(JacksonException error) {
    String path =
        error.getPath().stream()
            .map(
                step ->
                    step.getPropertyName() != null
                        ? step.getPropertyName()
                        : Integer.toString(step.getIndex()))
            .collect(Collectors.joining("."));
    String prefix = path.isEmpty() ? "" : "field '" + path + "': ";
    return new IllegalArgumentException(prefix + error.getOriginalMessage(), error);
  }
}
