package dev.pulsecache.config.yaml;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.yaml.YamlValue.Located;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.NodeEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.events.SequenceStartEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;

/** Builds the value tree of one document from parser events, within the size and depth limits. */
final class YamlParser {
  static final int MAX_FILE_BYTES = 32 << 20;
  private static final int MAX_DEPTH = 64;
  private static final int NO_BREAK_SPACE = 0xA0;

  /** Counts the values of an anchor again at each alias, which bounds exponential expansion. */
  private static final int MAX_VALUE_COUNT = 2_000_000;

  private record AnchoredValue(YamlValue value, int valueCount, int height) {}

  private final String sourceName;
  private final Iterator<Event> events;
  private final Map<String, AnchoredValue> anchors = new HashMap<>();
  private final ErrorList errors;
  private int valueCount;

  /** The greatest depth reached inside the value that is being parsed. */
  private int deepestLevel;

  private YamlParser(String sourceName, Reader reader, ErrorList errors) {
    var settings = LoadSettings.builder().setCodePointLimit(MAX_FILE_BYTES).build();
    this.sourceName = sourceName;
    this.events = new Parse(settings).parseReader(reader).iterator();
    this.errors = errors;
  }

  /** Returns the top-level fields. Duplicate keys go to {@code errors}; syntax errors throw. */
  static Map<String, Located> parseDocument(String sourceName, Reader reader, ErrorList errors) {
    try {
      return new YamlParser(sourceName, reader, errors).parseRoot();
    } catch (MarkedYamlEngineException e) {
      int line = e.getProblemMark().map(Mark::getLine).orElse(0) + 1;
      String context =
          e.getContextMark()
              .map(mark -> " (%s at line %d)".formatted(e.getContext(), mark.getLine() + 1))
              .orElse("");
      boolean hasNoBreakSpace =
          e.getProblemMark().stream()
              .flatMapToInt(mark -> Arrays.stream(mark.getBuffer()))
              .anyMatch(codePoint -> codePoint == NO_BREAK_SPACE);
      String hint =
          hasNoBreakSpace
              ? "; the file has a no-break space (U+00A0), which YAML reads as text"
              : "";
      throw new InvalidInputException(
          "%s:%d: invalid YAML: %s%s%s".formatted(sourceName, line, e.getProblem(), context, hint));
    } catch (YamlEngineException e) {
      if (e.getCause() instanceof IOException failure
          && !(failure instanceof CharacterCodingException)) {
        throw new InvalidInputException(sourceName + ": cannot read the file: " + failure, failure);
      }
      String cause =
          e.getCause() instanceof CharacterCodingException ? "not UTF-8 text" : e.getMessage();
      throw new InvalidInputException(sourceName + ": invalid YAML: " + cause);
    }
  }

  private Map<String, Located> parseRoot() {
    Located root = null;
    while (events.hasNext()) {
      if (events.next() instanceof NodeEvent event) {
        Located document = parseValue(event, getLine(event), 0);
        if (document.value() instanceof YamlValue.Null) {
          continue;
        }
        if (root != null) {
          throw createError(document.line(), "expected one YAML document, found a second");
        }
        root = document;
      }
    }
    if (root == null) {
      throw createError(1, "the file is empty");
    }
    if (root.value() instanceof YamlValue.Mapping mapping) {
      return mapping.fields();
    }
    throw createError(root.line(), "expected a mapping (field: value) at the top level");
  }

  private Located parseValue(Event event, int line, int depth) {
    int initialValueCount = valueCount;
    int outerDeepestLevel = deepestLevel;
    deepestLevel = depth;
    countValues(line, 1, depth);
    YamlValue value =
        switch (event) {
          case AliasEvent alias -> resolveAlias(alias.getAlias().getValue(), line, depth);
          case ScalarEvent scalar -> parseScalar(scalar);
          case SequenceStartEvent _ -> parseSequence(depth + 1);
          default -> parseMapping(depth + 1);
        };
    if (event instanceof NodeEvent node
        && !(event instanceof AliasEvent)
        && node.getAnchor().isPresent()) {
      anchors.put(
          node.getAnchor().get().getValue(),
          new AnchoredValue(value, valueCount - initialValueCount, deepestLevel - depth));
    }
    deepestLevel = Math.max(deepestLevel, outerDeepestLevel);
    return new Located(sourceName, line, value);
  }

  private YamlValue resolveAlias(String name, int line, int depth) {
    AnchoredValue anchored = anchors.get(name);
    if (anchored == null) {
      throw createError(line, "alias *" + name + " has no preceding anchor");
    }
    countValues(line, anchored.valueCount(), depth + anchored.height());
    return anchored.value();
  }

  private static YamlValue parseScalar(ScalarEvent scalar) {
    String text = scalar.getValue();
    return scalar.isPlain() && isNullText(text) ? new YamlValue.Null() : new YamlValue.Scalar(text);
  }

  static boolean isNullText(String text) {
    return text.isEmpty() || text.equals("~") || text.equalsIgnoreCase("null");
  }

  private YamlValue parseSequence(int depth) {
    List<Located> elements = new ArrayList<>();
    for (Event next = events.next(); !(next instanceof CollectionEndEvent); next = events.next()) {
      elements.add(parseValue(next, getLine(next), depth));
    }
    return new YamlValue.Sequence(elements);
  }

  private YamlValue parseMapping(int depth) {
    Map<String, Located> fields = new LinkedHashMap<>();
    for (Event next = events.next(); !(next instanceof CollectionEndEvent); next = events.next()) {
      int line = getLine(next);
      if (!(next instanceof ScalarEvent key)) {
        throw createError(line, "expected a field name, found a list, mapping or alias");
      }
      Located field = parseValue(events.next(), line, depth);
      Located previous = fields.putIfAbsent(key.getValue(), field);
      if (previous != null) {
        errors.add(field, key.getValue(), "duplicate field; first set at line " + previous.line());
      }
    }
    return new YamlValue.Mapping(fields);
  }

  private void countValues(int line, int addedCount, int depth) {
    valueCount += addedCount;
    deepestLevel = Math.max(deepestLevel, depth);
    if (depth > MAX_DEPTH) {
      throw createError(line, "nesting exceeds the limit of " + MAX_DEPTH + " levels");
    }
    if (valueCount > MAX_VALUE_COUNT) {
      throw createError(line, "the document exceeds the limit of " + MAX_VALUE_COUNT + " values");
    }
  }

  private static int getLine(Event event) {
    return event.getStartMark().map(Mark::getLine).orElse(0) + 1;
  }

  private InvalidInputException createError(int line, String message) {
    return new InvalidInputException(sourceName + ":" + line + ": " + message);
  }
}
