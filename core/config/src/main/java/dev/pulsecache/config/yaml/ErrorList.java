package dev.pulsecache.config.yaml;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.yaml.YamlValue.Located;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Collects the errors of one read, so that the user sees them all at once. */
final class ErrorList {
  private static final int MAX_PRINTED_COUNT = 100;

  private record InputError(String sourceName, int line, String text) {}

  private final Set<InputError> inputErrors = new LinkedHashSet<>();

  void add(Located location, String fieldPath, String message) {
    String text = fieldPath.isEmpty() ? message : fieldPath + ": " + message;
    inputErrors.add(
        new InputError(location.sourceName(), location.line(), text.replaceAll("\\p{Cc}", "?")));
  }

  boolean isEmpty() {
    return inputErrors.isEmpty();
  }

  void throwIfNotEmpty() {
    if (isEmpty()) {
      return;
    }
    String lines =
        inputErrors.stream()
            .sorted(Comparator.comparing(InputError::sourceName).thenComparingInt(InputError::line))
            .limit(MAX_PRINTED_COUNT)
            .map(
                inputError ->
                    inputError.sourceName() + ":" + inputError.line() + ": " + inputError.text())
            .collect(Collectors.joining("\n"));
    int omittedCount = inputErrors.size() - MAX_PRINTED_COUNT;
    throw new InvalidInputException(
        omittedCount > 0 ? lines + "\n... and " + omittedCount + " more errors" : lines);
  }
}
