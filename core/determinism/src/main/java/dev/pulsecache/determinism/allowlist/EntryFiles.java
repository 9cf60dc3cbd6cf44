package dev.pulsecache.determinism.allowlist;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.determinism.allowlist.Entry.Glob;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Reads the resources of this package. In each, {@code #} starts a comment, and an indented line
 * continues the previous one. An index lists other indexes and files of {@link Entry entries}.
 */
final class EntryFiles {
  private EntryFiles() {}

  static List<Entry> readEntries(String resourceName) {
    List<Entry> entries = new ArrayList<>();
    for (String line : readLogicalLines(resourceName)) {
      entries.addAll(resourceName.endsWith(".index") ? readEntries(line) : parseEntries(line));
    }
    return entries;
  }

  /** Several classes may precede the colon. One without a package is in that of the first. */
  private static List<Entry> parseEntries(String line) {
    String[] parts = line.split(":", 2);
    List<String> header = splitWords(parts[0]);
    List<Glob> permitted = new ArrayList<>();
    List<Glob> excluded = new ArrayList<>();
    for (String member : splitWords(parts.length == 2 ? parts[1] : "")) {
      (member.startsWith("!") ? excluded : permitted).add(Glob.compile(member.replace("!", "")));
    }
    Entry.Kind kind = Entry.Kind.valueOf(header.getFirst().toUpperCase(Locale.ROOT));
    String packagePrefix = header.get(1).substring(0, header.get(1).lastIndexOf('.') + 1);
    return header.stream()
        .skip(1)
        .map(name -> name.contains(".") ? name : packagePrefix + name)
        .map(name -> new Entry(kind, Glob.compile(name), permitted, excluded))
        .toList();
  }

  private static List<String> splitWords(String text) {
    return text.isBlank() ? List.of() : List.of(text.strip().split("\\s+"));
  }

  static List<String> readLogicalLines(String resourceName) {
    try (InputStream file = EntryFiles.class.getResourceAsStream(resourceName)) {
      return new String(requireNonNull(file, resourceName).readAllBytes(), UTF_8)
          .replaceAll("#.*", "")
          .replaceAll("\\R +", " ")
          .lines()
          .map(String::strip)
          .filter(line -> !line.isEmpty())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the resource " + resourceName, e);
    }
  }
}
