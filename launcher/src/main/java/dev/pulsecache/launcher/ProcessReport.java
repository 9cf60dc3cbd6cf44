package dev.pulsecache.launcher;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a process says about itself at {@link #PATH} on its admin server. The JSON has one fixed
 * form, because loading a JSON mapper would double the run time of {@code pulse status}.
 */
public record ProcessReport(String id, long pid, boolean ready, boolean leader) {
  public static final String PATH = "/status";
  public static final String OWNED_VARIABLE = "PULSE_EXIT_ON_STDIN_CLOSE";
  private static final String FORMAT = "{\"id\":\"%s\",\"pid\":%s,\"ready\":%s,\"leader\":%s}";
  private static final Pattern SYNTAX =
      Pattern.compile("\\" + FORMAT.formatted("([^\"]+)", "(\\d{1,18})", "(\\w+)", "(\\w+)"));

  /** Returns empty if {@code json} did not come from {@link #toJson}. */
  public static Optional<ProcessReport> parse(String json) {
    return Optional.of(SYNTAX.matcher(json))
        .filter(Matcher::matches)
        .map(
            match ->
                new ProcessReport(
                    match.group(1),
                    Long.parseLong(match.group(2)),
                    Boolean.parseBoolean(match.group(3)),
                    Boolean.parseBoolean(match.group(4))));
  }

  String toJson() {
    return FORMAT.formatted(id, pid, ready, leader);
  }
}
