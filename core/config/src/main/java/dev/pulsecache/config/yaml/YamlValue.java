package dev.pulsecache.config.yaml;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A parsed YAML value. Scalars stay text until a decoder asks for a type. */
sealed interface YamlValue {
  /** A value and its position. The position of a mapping's value is that of its key. */
  record Located(String sourceName, int line, YamlValue value) {}

  record Null() implements YamlValue {}

  record Scalar(String text) implements YamlValue {}

  record Sequence(List<Located> elements) implements YamlValue {}

  record Mapping(Map<String, Located> fields) implements YamlValue {}

  default @Nullable Object toPlainValue() {
    return switch (this) {
      case Null _ -> null;
      case Scalar(String text) -> text;
      case Sequence(List<Located> elements) -> {
        List<@Nullable Object> list = new ArrayList<>();
        elements.forEach(element -> list.add(element.value().toPlainValue()));
        yield list;
      }
      case Mapping(Map<String, Located> fields) -> {
        Map<String, @Nullable Object> map = new LinkedHashMap<>();
        fields.forEach((name, field) -> map.put(name, field.value().toPlainValue()));
        yield map;
      }
    };
  }
}
