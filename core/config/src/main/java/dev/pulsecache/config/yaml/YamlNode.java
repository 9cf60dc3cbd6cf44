package dev.pulsecache.config.yaml;

import dev.pulsecache.config.Quantities;
import dev.pulsecache.config.yaml.YamlValue.Located;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One position in a YAML document, whose value may be absent. Not thread-safe.
 *
 * <p>No method throws on bad input. An {@code as...} method records the error and returns a
 * placeholder of the right type, so that decoding continues and finds the remaining errors. A node
 * records only its first error. An absent scalar is an error unless {@link #orDefault} supplied a
 * value; an absent list or mapping is empty unless {@link #require} was called.
 */
public final class YamlNode {
  private static final int MAX_QUOTED_LENGTH = 80;
  private static final int MAX_NUMBER_LENGTH = 40;

  private final ErrorList errors;
  private final String fieldPath;
  private Located location;

  /** The fields that the decoder asked for. Any other field of this mapping is unknown. */
  private final Map<String, YamlNode> requestedFields = new LinkedHashMap<>();

  private final List<YamlNode> elements = new ArrayList<>();
  private boolean valid = true;
  private @Nullable Path resolvedPath;

  YamlNode(ErrorList errors, String fieldPath, Located location) {
    this.errors = errors;
    this.fieldPath = fieldPath;
    this.location = location;
  }

  /** Returns a field of this mapping, present or not, and marks its name as known. */
  public YamlNode get(String name) {
    YamlNode field = requestedFields.get(name);
    if (field == null) {
      Located child = getFields().getOrDefault(name, locateHere(new YamlValue.Null()));
      field = new YamlNode(errors, fieldPath.isEmpty() ? name : fieldPath + "." + name, child);
      field.valid = valid || isMap();
      requestedFields.put(name, field);
    }
    return field;
  }

  /** Returns false if the field is missing, has no value or is {@code null}. */
  public boolean isPresent() {
    return !(location.value() instanceof YamlValue.Null);
  }

  public boolean isList() {
    return location.value() instanceof YamlValue.Sequence;
  }

  public boolean isMap() {
    return location.value() instanceof YamlValue.Mapping;
  }

  /** Returns false once an error was recorded for this node: its value is then a placeholder. */
  public boolean isValid() {
    return valid;
  }

  /** Returns whether any error was recorded in the whole document so far. */
  public boolean hasDocumentErrors() {
    return !errors.isEmpty();
  }

  /** Uses the text of {@code defaultValue} if this node is absent. Returns this node. */
  public YamlNode orDefault(Object defaultValue) {
    if (!isPresent()) {
      location = locateHere(new YamlValue.Scalar(defaultValue.toString()));
    }
    return this;
  }

  /** Records an error if this node is absent. Returns this node. */
  public YamlNode require() {
    if (!isPresent()) {
      reportError("required field is missing");
    }
    return this;
  }

  /** Records an error. The file, line and field are prepended and a scalar value is appended. */
  public void reportError(String message) {
    if (valid) {
      valid = false;
      errors.add(location, fieldPath, message + describeValue());
    }
  }

  /** Returns the fields of a mapping whose keys the user chooses, in file order. */
  public Map<String, YamlNode> asMap() {
    Map<String, YamlNode> fields = new LinkedHashMap<>();
    getFields().keySet().forEach(name -> fields.put(name, get(name)));
    return fields;
  }

  public List<YamlNode> asList() {
    if (location.value() instanceof YamlValue.Sequence(List<Located> values)) {
      for (int index = elements.size(); index < values.size(); index++) {
        elements.add(new YamlNode(errors, fieldPath + "[" + index + "]", values.get(index)));
      }
    } else if (isPresent()) {
      reportError("expected a list");
    }
    return Collections.unmodifiableList(elements);
  }

  /** Decodes each element of a list. */
  public <T> List<T> asList(Function<YamlNode, T> decoder) {
    return asList().stream().map(decoder).toList();
  }

  /**
   * Converts a scalar. If {@code parser} throws {@link IllegalArgumentException}, records its
   * message and returns {@code placeholder}.
   */
  public <T> T asScalar(Function<String, T> parser, T placeholder) {
    if (require().location.value() instanceof YamlValue.Scalar(String text)) {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        reportError(String.valueOf(e.getMessage()));
      }
    } else {
      reportError("expected a single value, found a " + (isList() ? "list" : "mapping"));
    }
    return placeholder;
  }

  /** Returns the text of any scalar, numbers included. */
  public String asString() {
    return asScalar(text -> text, "");
  }

  public boolean asBoolean() {
    return asScalar(
        text ->
            switch (normalizeWord(text)) {
              case "true", "yes", "on" -> true;
              case "false", "no", "off" -> false;
              default -> throw new IllegalArgumentException("expected true or false");
            },
        false);
  }

  /** Returns an integer within the inclusive bounds. */
  public int asInt(int min, int max) {
    return (int) asLong(min, max);
  }

  /** Returns an integer within the inclusive bounds. Accepts {@code 1_000} and {@code 1e3}. */
  public long asLong(long min, long max) {
    BigDecimal number = asNumber("an integer", BigDecimal.valueOf(min), BigDecimal.valueOf(max));
    if (number.stripTrailingZeros().scale() > 0) {
      reportError("expected an integer");
      return Math.clamp(1, min, max);
    }
    return number.longValue();
  }

  /** Returns a number within the inclusive bounds, which must be finite. */
  public double asDouble(double min, double max) {
    return asNumber("a number", BigDecimal.valueOf(min), BigDecimal.valueOf(max)).doubleValue();
  }

  /** Returns the constant with this name, in any letter case and with "-" for "_". */
  public <E extends Enum<E>> E asEnum(Class<E> type) {
    E[] constants = type.getEnumConstants();
    List<String> names =
        Arrays.stream(constants).map(value -> normalizeWord(value.name())).toList();
    int index = names.indexOf(normalizeWord(asString()));
    if (index < 0) {
      reportError("expected one of " + String.join(", ", names));
    }
    return constants[Math.max(index, 0)];
  }

  /** Returns a positive duration; see {@link Quantities#parseDuration}. */
  public Duration asDuration() {
    Duration duration = asScalar(Quantities::parseDuration, Duration.ofSeconds(1));
    if (duration.isZero()) {
      reportError("expected a duration above zero");
    }
    return duration;
  }

  /** Returns a number of bytes; see {@link Quantities#parseByteSize}. */
  public long asByteSize() {
    return asScalar(Quantities::parseByteSize, 0L);
  }

  /**
   * Returns an absolute path. A relative one starts at the directory of the file that contains it.
   * {@link #toPlainValue} returns it afterwards.
   */
  public Path asPath() {
    Path file = Path.of(location.sourceName()).toAbsolutePath();
    Path path = asScalar(text -> file.resolveSibling(text).normalize(), file);
    location = locateHere(new YamlValue.Scalar(path.toString()));
    resolvedPath = path;
    return path;
  }

  /**
   * Returns a mutable copy made of maps, lists, strings and paths, for {@link YamlFiles#format}.
   */
  public @Nullable Object toPlainValue() {
    if (resolvedPath != null) {
      return resolvedPath;
    }
    if (!elements.isEmpty()) {
      List<@Nullable Object> list = new ArrayList<>();
      elements.forEach(element -> list.add(element.toPlainValue()));
      return list;
    }
    if (!isMap() || requestedFields.isEmpty()) {
      return location.value().toPlainValue();
    }
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    getFields()
        .forEach(
            (name, field) -> {
              YamlNode node = requestedFields.get(name);
              map.put(name, node == null ? field.value().toPlainValue() : node.toPlainValue());
            });
    return map;
  }

  void reportUnknownFields() {
    if (isMap() && !requestedFields.isEmpty()) {
      getFields()
          .forEach(
              (name, field) -> {
                if (!requestedFields.containsKey(name)) {
                  errors.add(
                      field,
                      fieldPath.isEmpty() ? name : fieldPath + "." + name,
                      "unknown field; expected one of "
                          + String.join(", ", requestedFields.keySet()));
                }
              });
    }
    requestedFields.values().forEach(YamlNode::reportUnknownFields);
    elements.forEach(YamlNode::reportUnknownFields);
  }

  private BigDecimal asNumber(String description, BigDecimal min, BigDecimal max) {
    String text = asString().strip().replace("_", "");
    try {
      if (text.length() <= MAX_NUMBER_LENGTH) {
        var number = new BigDecimal(text);
        if (number.compareTo(min) < 0) {
          reportError("expected " + description + " of at least " + min);
        } else if (number.compareTo(max) > 0) {
          reportError("expected " + description + " of at most " + max);
        } else {
          return number;
        }
      }
      reportError("expected at most " + MAX_NUMBER_LENGTH + " digits");
    } catch (NumberFormatException e) {
      reportError("expected " + description);
    }
    return BigDecimal.ONE.max(min).min(max);
  }

  private Map<String, Located> getFields() {
    if (location.value() instanceof YamlValue.Mapping(Map<String, Located> fields)) {
      return fields;
    }
    if (isPresent()) {
      reportError("expected a mapping (field: value)");
    }
    return Map.of();
  }

  private Located locateHere(YamlValue value) {
    return new Located(location.sourceName(), location.line(), value);
  }

  private String describeValue() {
    if (!(location.value() instanceof YamlValue.Scalar(String text))) {
      return "";
    }
    boolean truncated = text.length() > MAX_QUOTED_LENGTH;
    return " (found \"" + (truncated ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text) + "\")";
  }

  private static String normalizeWord(String text) {
    return text.strip().toLowerCase(Locale.ROOT).replace('-', '_');
  }
}
