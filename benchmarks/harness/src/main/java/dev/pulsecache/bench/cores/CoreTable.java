package dev.pulsecache.bench.cores;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One event loop's view of a mapped file in which the loops of a host publish their core and their
 * load. Each moves to the core with the least other load, which balances the cores greedily.
 *
 * <p>A row is one word: the second of its last update, the core and the load. A row that is not
 * updated expires, so a process can exit or pause at any time.
 */
final class CoreTable {
  private static final VarHandle ROWS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final int FILE_BYTES = 1024 * Long.BYTES;
  private static final int ROW_TIMEOUT_S = 2;

  /** Moving costs the processor's caches, so a smaller gain is ignored. */
  private static final int MIN_GAIN_PERMILLE = 50;

  // Thresholds of the loops' total load, per core.
  private static final int PINNING_LOAD_PERMILLE = 250;
  private static final int BATCHING_LOAD_PERMILLE = 620;
  private static final int HYSTERESIS_PERMILLE = 60;

  /**
   * How a loop is scheduled.
   *
   * @param core its only core, or -1. The kernel would often wake it on the sender's busy core.
   * @param isBatched whether it trades latency for fewer context switches
   */
  record Assignment(int core, boolean isBatched) {
    static final Assignment NONE = new Assignment(-1, false);

    boolean isPinned() {
      return core >= 0;
    }
  }

  private final ByteBuffer table;

  private int ownOffset;
  private long ownRow;
  private int core = -1;
  private Assignment assignment = Assignment.NONE;

  CoreTable(Path file) throws IOException {
    try (var channel = FileChannel.open(file, CREATE, READ, WRITE, NOFOLLOW_LINKS)) {
      table = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
    }
  }

  /** Publishes this loop's share of a core, and returns its next assignment. */
  @CanIgnoreReturnValue
  Assignment publishLoad(BitSet allowedCores, int loadPermille, int nowS) {
    var otherLoads = new int[allowedCores.length()];
    var _ = (boolean) ROWS.compareAndSet(table, ownOffset, ownRow, 0L);
    for (int offset = 0; offset < FILE_BYTES; offset += Long.BYTES) {
      long row = (long) ROWS.getOpaque(table, offset);
      int rowCore = (char) (row >> Character.SIZE);
      if (isLive(row, nowS) && allowedCores.get(rowCore)) {
        otherLoads[rowCore] += (char) row;
      }
    }
    int bestCore =
        allowedCores.stream()
            .reduce((best, next) -> otherLoads[next] < otherLoads[best] ? next : best)
            .orElseThrow();
    if (core < 0
        || !allowedCores.get(core)
        || otherLoads[core] - otherLoads[bestCore] > MIN_GAIN_PERMILLE) {
      core = bestCore;
    }
    ownRow =
        ((long) nowS << Integer.SIZE)
            | ((long) core << Character.SIZE)
            | Math.clamp(loadPermille, 1, 1000);
    for (int offset = 0; offset < FILE_BYTES; offset += Long.BYTES) {
      long row = (long) ROWS.getOpaque(table, offset);
      if (!isLive(row, nowS) && (boolean) ROWS.compareAndSet(table, offset, row, ownRow)) {
        ownOffset = offset;
        break;
      }
    }
    int hostLoadPermille =
        (Arrays.stream(otherLoads).sum() + loadPermille) / allowedCores.cardinality();
    assignment =
        isAboveThreshold(hostLoadPermille, PINNING_LOAD_PERMILLE, assignment.isPinned())
            ? new Assignment(
                core,
                isAboveThreshold(hostLoadPermille, BATCHING_LOAD_PERMILLE, assignment.isBatched()))
            : Assignment.NONE;
    return assignment;
  }

  private static boolean isAboveThreshold(
      int loadPermille, int thresholdPermille, boolean wasAbove) {
    return loadPermille > thresholdPermille - (wasAbove ? HYSTERESIS_PERMILLE : 0);
  }

  private static boolean isLive(long row, int nowS) {
    return row != 0 && Math.abs(nowS - (row >> Integer.SIZE)) <= ROW_TIMEOUT_S;
  }
}
