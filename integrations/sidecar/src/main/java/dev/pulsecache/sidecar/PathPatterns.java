package dev.pulsecache.sidecar;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Path patterns in which {@code *} matches within one segment and {@code **} across segments. */
final class PathPatterns {
  /** An application may normalize such a path to one that does not match. */
  private static final Pattern AMBIGUOUS_PATH = Pattern.compile("(?i)/\\.|/%2e|%2f|%5c|\\\\|#");

  private static final Pattern ESCAPE = Pattern.compile("%(\\p{XDigit}{2})");
  private static final Pattern SEPARATOR = Pattern.compile("[/\\\\]");

  private final Pattern paths;
  private final Pattern normalizedPaths;

  PathPatterns(List<String> patterns) {
    paths = compilePatterns(patterns.stream());
    // The normal form of /search/ is /search.
    normalizedPaths =
        compilePatterns(
            patterns.stream()
                .flatMap(pattern -> Stream.of(pattern, pattern.replace("/**", "/")))
                .map(PathPatterns::normalizePath));
  }

  /** Returns whether every application takes {@code target} for a listed path. */
  boolean matchesTarget(String target) {
    String path = getPath(target);
    return paths.matcher(path).matches() && !AMBIGUOUS_PATH.matcher(path).find();
  }

  /** Returns whether some application may take {@code target} for a listed path. */
  boolean mayMatchTarget(String target) {
    return paths.matcher(getPath(target)).matches()
        || normalizedPaths.matcher(normalizePath(target)).matches();
  }

  /**
   * Removes the escapes, letter case, parameters, dot segments and empty segments that routers may
   * ignore.
   */
  static String normalizePath(String target) {
    String path =
        ESCAPE
            .matcher(getPath(target))
            .replaceAll(
                escape ->
                    Matcher.quoteReplacement(
                        Character.toString(Integer.parseInt(escape.group(1), 16))));
    Deque<String> names = new ArrayDeque<>();
    for (String segment : SEPARATOR.split(path.toLowerCase(Locale.ROOT), -1)) {
      String name = segment.split(";", 2)[0];
      switch (name) {
        case "", "." -> {}
        case ".." -> names.pollLast();
        default -> names.addLast(name);
      }
    }
    return "/" + String.join("/", names);
  }

  private static String getPath(String target) {
    return target.split("\\?", 2)[0];
  }

  private static Pattern compilePatterns(Stream<String> patterns) {
    return Pattern.compile(
        patterns.map(PathPatterns::convertToRegex).collect(Collectors.joining("|")),
        Pattern.DOTALL);
  }

  private static String convertToRegex(String pattern) {
    var regex = new StringBuilder();
    for (String part : pattern.splitWithDelimiters("\\*\\*?", -1)) {
      regex.append(
          switch (part) {
            case "**" -> ".*";
            case "*" -> "[^/]+";
            default -> Pattern.quote(part);
          });
    }
    return regex.toString();
  }
}
