package dev.pulsecache.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Switches that a running cluster rereads from the file that -Dpulse.experiments names. */
public final class Experiments {
  public static volatile boolean runsInline = true;
  public static volatile boolean savesLocalResults = true;
  public static volatile long lingerNs;
  private static long nextReadNs = Long.MIN_VALUE;

  private Experiments() {}

  public static void reload(long nowNs) {
    String file = System.getProperty("pulse.experiments");
    if (file != null && nowNs >= nextReadNs) {
      nextReadNs = nowNs + 500_000_000;
      try {
        String name = Files.readString(Path.of(file)).strip();
        runsInline = !name.equals("pool");
        savesLocalResults = !name.equals("no-local-results");
        lingerNs = name.startsWith("linger-") ? 1000 * Long.parseLong(name.substring(7)) : 0;
      } catch (IOException e) {
        throw new java.io.UncheckedIOException(e);
      }
    }
  }
}
