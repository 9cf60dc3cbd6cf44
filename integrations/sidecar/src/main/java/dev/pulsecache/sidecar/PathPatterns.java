package dev.pulsecache.sidecar;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Path patterns in which {@code *} matches within one segment and {@code **} across segments. */
final class PathPatterns {
  /** An application may normalize such a path to one that does not match. */
  private static final Pattern AMBIGUOUS_PATH = Pattern.compile("(?i)/\\.|/%2e|%2f|%5c|\\\\|#");

  private final Pattern paths;

  PathPatterns(List<String> patterns) {
    paths =
        Pattern.compile(
            patterns.stream().map(PathPatterns::convertToRegex).collect(Collectors.joining("|")));
  }

  boolean matchesTarget(String target) {
    int queryIndex = target.indexOf('?');
    String path = queryIndex < 0 ? target : target.substring(0, queryIndex);
    return paths.matcher(path).matches() && !AMBIGUOUS_PATH.matcher(path).find();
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
