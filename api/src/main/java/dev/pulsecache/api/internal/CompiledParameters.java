package dev.pulsecache.api.internal;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes the query parameters of a record as the document that {@link CompiledJson} reads, which
 * then decides whether they have the usual form. Thread-safe.
 */
final class CompiledParameters {
  private static final Set<Class<?>> INTEGER_TYPES =
      Set.of(long.class, int.class, Long.class, Integer.class);

  private record Parameter(String name, JsonLiteral prefix, boolean isInteger) {}

  private final List<Parameter> expected = new ArrayList<>();

  CompiledParameters(RecordComponent[] components) {
    for (RecordComponent component : components) {
      String name = component.getName();
      expected.add(
          new Parameter(
              name,
              RecordBinding.createPrefix(name, expected.isEmpty()),
              INTEGER_TYPES.contains(component.getType())));
    }
  }

  /** Returns null unless each component has exactly one value, and there is no other parameter. */
  byte @Nullable [] tryFormatDocument(Map<String, List<String>> parameters) {
    if (parameters.size() != expected.size()) {
      return null;
    }
    var output = new JsonOutput();
    output.writeByte('{');
    for (Parameter parameter : expected) {
      List<String> values = parameters.get(parameter.name);
      if (values == null || values.size() != 1 || !PlainScalars.isLossless(values.getFirst())) {
        return null;
      }
      output.writeLiteral(parameter.prefix);
      if (parameter.isInteger && hasOnlyDigits(values.getFirst())) {
        output.writeRaw(values.getFirst());
      } else {
        output.writeString(values.getFirst());
      }
    }
    output.writeByte('}');
    return output.finishDocument();
  }

  private static boolean hasOnlyDigits(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < '0' || text.charAt(index) > '9') {
        return false;
      }
    }
    return true;
  }
}
