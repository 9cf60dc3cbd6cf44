package dev.pulsecache.transport;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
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

  private final ByteBuffer table;

  private int ownOffset;
  private long ownRow;
  private int core = -1;

  CoreTable(Path file) {
    try (var channel = FileChannel.open(file, CREATE, READ, WRITE, NOFOLLOW_LINKS)) {
      table = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Publishes this loop's share of a core, and returns the core that it should use. */
  int selectCore(BitSet allowedCores, int loadPermille, int nowS) {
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
    return core;
  }

  private static boolean isLive(long row, int nowS) {
    return row != 0 && Math.abs(nowS - (row >> Integer.SIZE)) <= ROW_TIMEOUT_S;
  }
}
