package dev.pulsecache.launcher;

import java.io.PrintStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Escapes the control characters in each printed line. The logger and {@link
 * Throwable#printStackTrace} print one line per call, so no text in a message can start a log line
 * or send a command to a terminal.
 */
final class SingleLineStream extends PrintStream {
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}&&[^\\t]]");

  SingleLineStream(PrintStream output) {
    super(output, /* autoFlush= */ true, output.charset());
  }

  @Override
  public void println(@Nullable String line) {
    super.println(
        CONTROL_CHARACTER
            .matcher(String.valueOf(line))
            .replaceAll(
                match -> Matcher.quoteReplacement(escapeCharacter(match.group().charAt(0)))));
  }

  @Override
  public void println(@Nullable Object line) {
    println(String.valueOf(line));
  }

  private static String escapeCharacter(char character) {
    return character == '\n' ? "\\n" : "\\u%04x".formatted((int) character);
  }
}
