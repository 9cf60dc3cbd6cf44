package dev.pulsecache.replication.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The position from which each start continued a directory's log. A copy that has run elsewhere has
 * a later start than the original's {@link SyncRecord}, but one of its starts skips that position.
 * A start may be missing, which only weakens the detection.
 */
final class StartHistory {
  static final String FILE_NAME = "starts";

  private static final int MAX_START_COUNT = 1024;
  private static final int START_BYTES = Long.BYTES + SyncPosition.BYTES;

  record Start(long number, SyncPosition previousPosition) {
    boolean skipsPosition(SyncPosition position) {
      return previousPosition.isBefore(position) && position.startNumber() < number;
    }
  }

  private StartHistory() {}

  /** Returns no starts if the file is missing or corrupt. */
  static List<Start> readStarts(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    ByteBuffer input = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    List<Start> starts = new ArrayList<>();
    if (input.remaining() % START_BYTES == Integer.BYTES
        && input.getInt() == SegmentFormat.computeChecksum(input.slice())) {
      while (input.hasRemaining()) {
        starts.add(new Start(input.getLong(), SyncPosition.readFrom(input)));
      }
    }
    return starts;
  }

  /**
   * Adds {@code newStart}, and removes the starts that skip {@code recordedPosition}. The recovery
   * has handled that record, so it must not count again after a crash.
   */
  static void updateStarts(
      DataDirectory directory, @Nullable Start newStart, @Nullable SyncPosition recordedPosition)
      throws IOException {
    Path file = directory.resolveFile(FILE_NAME);
    List<Start> starts = readStarts(file.resolveSibling(""));
    if (newStart != null) {
      starts.add(newStart);
    }
    starts.removeIf(start -> recordedPosition != null && start.skipsPosition(recordedPosition));
    starts.subList(0, Math.max(0, starts.size() - MAX_START_COUNT)).clear();
    int bodyBytes = starts.size() * START_BYTES;
    ByteBuffer output = ByteBuffer.allocate(Integer.BYTES + bodyBytes).putInt(0);
    starts.forEach(start -> start.previousPosition.writeTo(output.putLong(start.number)));
    output.putInt(0, SegmentFormat.computeChecksum(output.slice(Integer.BYTES, bodyBytes)));
    directory.renameDurably(
        Files.write(directory.getTemporaryPath(FILE_NAME), output.array()), file);
  }
}
