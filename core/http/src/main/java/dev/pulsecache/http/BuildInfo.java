package dev.pulsecache.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Identifies the sources of the running code. */
public final class BuildInfo {
  private BuildInfo() {}

  /**
   * Returns the abbreviated commit, or "unknown". In a checkout, bin/pulse reuses one build for all
   * commits with the same sources, so it passes the current commit in the environment.
   */
  public static String readCommit() {
    String commit = System.getenv("PULSE_COMMIT");
    if (commit != null) {
      return commit;
    }
    try (InputStream input = requireNonNull(BuildInfo.class.getResourceAsStream("commit.txt"))) {
      return new String(input.readAllBytes(), UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
