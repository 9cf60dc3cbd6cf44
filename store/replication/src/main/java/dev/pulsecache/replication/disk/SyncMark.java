package dev.pulsecache.replication.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A log position up to which everything was synced. Damage before it is corruption, not a torn
 * write. The mark is synced only at a start, because any earlier version of it is true as well.
 */
record SyncMark(long generation, long segmentBytes, PeerIndexes peerIndexes) {
  static final String FILE_NAME = "synced";
  static final SyncMark UNKNOWN = new SyncMark(-1, 0, PeerIndexes.EMPTY);

  /** The file has a constant size, so that overwriting it changes no file system metadata. */
  private static final int FILE_BYTES = 512;

  /** Returns {@link #UNKNOWN} if the file is missing or damaged. */
  static SyncMark readFrom(DataDirectory directory) throws IOException {
    Path file = directory.resolveFile(FILE_NAME);
    if (Files.notExists(file) || Files.size(file) < FILE_BYTES) {
      return UNKNOWN;
    }
    ByteBuf content = Unpooled.wrappedBuffer(Files.readAllBytes(file));
    return content.readInt() == SegmentFormat.computeChecksum(content.nioBuffer())
        ? new SyncMark(content.readLong(), content.readLong(), PeerIndexes.decode(content))
        : UNKNOWN;
  }

  boolean isAfter(long otherGeneration, long otherSegmentBytes) {
    return generation == otherGeneration
        ? segmentBytes > otherSegmentBytes
        : generation > otherGeneration;
  }

  ByteBuffer encode() {
    ByteBuf output = Unpooled.buffer(FILE_BYTES).writeInt(0);
    peerIndexes.encode(output.writeLong(generation).writeLong(segmentBytes));
    output.writeZero(Math.max(0, FILE_BYTES - output.writerIndex()));
    ByteBuffer body = output.nioBuffer(Integer.BYTES, output.writerIndex() - Integer.BYTES);
    return output.setInt(0, SegmentFormat.computeChecksum(body)).nioBuffer();
  }
}
