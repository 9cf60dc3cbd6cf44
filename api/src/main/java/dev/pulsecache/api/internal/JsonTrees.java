package dev.pulsecache.api.internal;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * JSON as maps, lists, strings and {@link Literal}s. Unlike {@code JsonNode}, it keeps the text of
 * every number, so a value that is copied from one document to another is unchanged.
 */
final class JsonTrees {
  /** A number, a boolean or null. */
  record Literal(String text) {}

  static final Literal NULL = new Literal("null");

  private JsonTrees() {}

  static Object parseTree(byte[] json) {
    try (JsonParser parser = CanonicalJson.MAPPER.createParser(json)) {
      return parser.nextToken() == null ? NULL : readValue(parser);
    }
  }

  /** Returns null unless {@code bytes} are one JSON object or array. */
  static @Nullable Object tryParseStructure(byte[] bytes) {
    return tryReadStructure(bytes, JsonTrees::readValue);
  }

  /** Like {@link #tryParseStructure}. {@code reader} consumes the value at the current token. */
  static <T> @Nullable T tryReadStructure(byte[] bytes, Function<JsonParser, T> reader) {
    if (!startsWithStructure(bytes)) {
      return null;
    }
    try (JsonParser parser = CanonicalJson.MAPPER.createParser(bytes)) {
      parser.nextToken();
      T result = reader.apply(parser);
      return parser.nextToken() == null ? result : null;
    } catch (JacksonException e) {
      return null;
    }
  }

  static boolean startsWithStructure(byte[] bytes) {
    for (byte character : bytes) {
      if (!Character.isWhitespace(character)) {
        return character == '{' || character == '[';
      }
    }
    return false;
  }

  /** Returns the path of a member in the form of a JSON pointer, which here omits array indexes. */
  static String appendName(String path, Object name) {
    return path + "/" + name.toString().replace("~", "~0").replace("/", "~1");
  }

  static byte[] formatTree(Object tree) {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator generator = CanonicalJson.MAPPER.createGenerator(output)) {
      writeValue(tree, generator);
    }
    return output.toByteArray();
  }

  static Object readValue(JsonParser parser) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          fields.put(name, readValue(parser));
        }
        yield fields;
      }
      case START_ARRAY -> {
        List<Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readValue(parser));
        }
        yield elements;
      }
      case VALUE_STRING -> parser.getString();
      default -> new Literal(parser.getString());
    };
  }

  private static void writeValue(Object value, JsonGenerator generator) {
    switch (value) {
      case Map<?, ?> fields -> {
        generator.writeStartObject();
        fields.forEach((name, field) -> writeValue(field, generator.writeName((String) name)));
        generator.writeEndObject();
      }
      case List<?> elements -> {
        generator.writeStartArray();
        elements.forEach(element -> writeValue(element, generator));
        generator.writeEndArray();
      }
      case Literal literal -> generator.writeRawValue(literal.text());
      default -> generator.writeString((String) value);
    }
  }
}
