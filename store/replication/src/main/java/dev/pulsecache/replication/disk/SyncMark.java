package dev.pulsecache.replication.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A log position up to which everything was synced. Damage before it is corruption, not a torn
 * write. The mark itself is never synced, because any earlier version of it is true as well.
 */
record SyncMark(long generation, long segmentBytes) {
  static final String FILE_NAME = "synced";

  static final SyncMark UNKNOWN = new SyncMark(-1, 0);

  private static final int POSITION_BYTES = 2 * Long.BYTES;

  /** Returns {@link #UNKNOWN} if the file is missing or torn. */
  static SyncMark readFrom(DataDirectory directory) throws IOException {
    Path file = directory.resolveFile(FILE_NAME);
    if (Files.notExists(file) || Files.size(file) != POSITION_BYTES + Integer.BYTES) {
      return UNKNOWN;
    }
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    var mark = new SyncMark(content.getLong(0), content.getLong(Long.BYTES));
    return mark.encode().equals(content) ? mark : UNKNOWN;
  }

  boolean isAfter(long otherGeneration, long otherSegmentBytes) {
    return generation == otherGeneration
        ? segmentBytes > otherSegmentBytes
        : generation > otherGeneration;
  }

  ByteBuffer encode() {
    ByteBuffer output =
        ByteBuffer.allocate(POSITION_BYTES + Integer.BYTES)
            .putLong(generation)
            .putLong(segmentBytes);
    return output.putInt(SegmentFormat.computeChecksum(output.slice(0, POSITION_BYTES))).flip();
  }
}
