package dev.pulsecache.config.yaml;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.yaml.YamlValue.Located;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Collects the mistakes of one read, so that the user sees them all at once. */
final class ErrorList {
  private static final int MAX_PRINTED_COUNT = 100;

  private record Mistake(String sourceName, int line, String text) {}

  private final Set<Mistake> mistakes = new LinkedHashSet<>();

  void add(Located location, String fieldPath, String message) {
    String text = fieldPath.isEmpty() ? message : fieldPath + ": " + message;
    mistakes.add(
        new Mistake(location.sourceName(), location.line(), text.replaceAll("\\p{Cc}", "?")));
  }

  boolean isEmpty() {
    return mistakes.isEmpty();
  }

  void throwIfNotEmpty() {
    if (isEmpty()) {
      return;
    }
    String lines =
        mistakes.stream()
            .sorted(Comparator.comparing(Mistake::sourceName).thenComparingInt(Mistake::line))
            .limit(MAX_PRINTED_COUNT)
            .map(mistake -> mistake.sourceName() + ":" + mistake.line() + ": " + mistake.text())
            .collect(Collectors.joining("\n"));
    int omittedCount = mistakes.size() - MAX_PRINTED_COUNT;
    throw new InvalidInputException(
        omittedCount > 0 ? lines + "\n... and " + omittedCount + " more errors" : lines);
  }
}
