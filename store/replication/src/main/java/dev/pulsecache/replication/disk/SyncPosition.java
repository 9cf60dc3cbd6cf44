package dev.pulsecache.replication.disk;

import java.nio.ByteBuffer;

/** The end of a replica's log within one of its starts. It rises with every sync. */
record SyncPosition(long startNumber, long generation, long segmentBytes) {
  static final int BYTES = 3 * Long.BYTES;

  static SyncPosition readFrom(ByteBuffer input) {
    return new SyncPosition(input.getLong(), input.getLong(), input.getLong());
  }

  void writeTo(ByteBuffer output) {
    output.putLong(startNumber).putLong(generation).putLong(segmentBytes);
  }

  boolean isBefore(SyncPosition other) {
    if (startNumber != other.startNumber) {
      return startNumber < other.startNumber;
    }
    return generation == other.generation
        ? segmentBytes < other.segmentBytes
        : generation < other.generation;
  }
}
