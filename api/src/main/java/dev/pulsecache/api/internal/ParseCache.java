package dev.pulsecache.api.internal;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Keeps the parsed forms of the few texts that writes repeat. Thread-safe and bounded. */
final class ParseCache<T> {
  private static final int MAX_ENTRY_COUNT = 256;
  private static final int MAX_TEXT_LENGTH = 32 << 10;

  private final Map<String, T> valuesByText = new ConcurrentHashMap<>();
  private final Function<String, T> parser;

  ParseCache(Function<String, T> parser) {
    this.parser = parser;
  }

  T getParsed(String text) {
    if (valuesByText.size() > MAX_ENTRY_COUNT) {
      valuesByText.clear();
    }
    return text.length() > MAX_TEXT_LENGTH
        ? parser.apply(text)
        : valuesByText.computeIfAbsent(text, parser);
  }
}
