package dev.pulsecache.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Switches that benchmarks/scripts/compare-variants.py changes in a running cluster; 0 is off. */
public final class Experiments {
  public static final int POLL_INTERVAL_NS = 0;
  public static final int NO_WRITE_BATCHING = 1;
  public static final int ENTRY_INTERVAL_NS = 2;
  public static final int MAX_INLINE_MEAN_NS = 3;
  public static final int NO_PINNING = 4;
  public static final int ITERATION_BUDGET_NS = 5;

  private static final ByteBuffer VALUES = mapValues();

  private Experiments() {}

  public static int getValue(int index, int defaultValue) {
    int value = VALUES.getInt(index * Integer.BYTES);
    return value == 0 ? defaultValue : value;
  }

  private static ByteBuffer mapValues() {
    String path = System.getProperty("pulse.experiments");
    if (path == null) {
      return ByteBuffer.allocate(64);
    }
    try (var file = FileChannel.open(Path.of(path))) {
      return file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
