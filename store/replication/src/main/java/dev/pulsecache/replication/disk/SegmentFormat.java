package dev.pulsecache.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes log segments: a sequence of checksummed batches, followed by zeros.
 *
 * <p>A batch is written only after the previous one is synced, so a crash can damage only the last
 * one. An invalid batch that is followed by a valid one is therefore corruption. Each batch names
 * its own file offset, which makes the search for a later one linear.
 */
final class SegmentFormat {
  private static final int LENGTH_OFFSET = 4;
  private static final int POSITION_OFFSET = 8;
  private static final int HEADER_BYTES = 16;
  private static final byte ENTRY = 1;
  private static final byte VOTE = 2;
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  /**
   * The extent of a segment's batches.
   *
   * @param validBytes the length of the valid batches
   * @param torn whether anything but zeros follows them
   */
  record Extent(long validBytes, boolean torn) {}

  /** Receives the records of a segment in order. */
  interface RecordConsumer {
    void acceptRecord(LogRecord record) throws CorruptDataException;
  }

  private SegmentFormat() {}

  /** Encodes the batch at file offset {@code position} into the empty buffer {@code output}. */
  static void encodeBatch(List<LogRecord> records, long position, ByteBuf output) {
    output.writeInt(0).writeInt(0).writeLong(position);
    for (LogRecord record : records) {
      switch (record) {
        case LogRecord.Entry(int term, long index, byte[] data) ->
            writeArray(output.writeByte(ENTRY).writeInt(term).writeLong(index), data);
        case LogRecord.Vote(int term, String candidateId) ->
            writeArray(output.writeByte(VOTE).writeInt(term), candidateId.getBytes(UTF_8));
      }
    }
    output.setInt(LENGTH_OFFSET, output.writerIndex());
    output.setInt(
        0, computeChecksum(output.nioBuffer(LENGTH_OFFSET, output.writerIndex() - LENGTH_OFFSET)));
  }

  /** Maps {@code file}, so its size is bounded neither by the heap nor by an array's length. */
  static Extent readSegment(Path file, RecordConsumer consumer) throws IOException {
    try (var channel = FileChannel.open(file);
        var arena = Arena.ofConfined()) {
      MemorySegment input = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      long validBytes = 0;
      for (ByteBuf batch; (batch = findBatch(input, validBytes)) != null; ) {
        validBytes += batch.readableBytes();
        batch.skipBytes(HEADER_BYTES);
        while (batch.isReadable()) {
          consumer.acceptRecord(readRecord(file, batch));
        }
      }
      boolean torn = hasNonZeroByte(input.asSlice(validBytes));
      for (long position = validBytes; torn && position < input.byteSize(); position++) {
        if (findBatch(input, position) != null) {
          throw new CorruptDataException(file, "invalid batch at offset " + validBytes);
        }
      }
      return new Extent(validBytes, torn);
    }
  }

  private static LogRecord readRecord(Path file, ByteBuf batch) throws CorruptDataException {
    byte type = batch.readByte();
    return switch (type) {
      case ENTRY -> new LogRecord.Entry(batch.readInt(), batch.readLong(), readArray(batch));
      case VOTE -> new LogRecord.Vote(batch.readInt(), new String(readArray(batch), UTF_8));
      default -> throw new CorruptDataException(file, "unknown record type " + type);
    };
  }

  /** Returns a copy of the valid batch at {@code position}, or null if there is none. */
  private static @Nullable ByteBuf findBatch(MemorySegment input, long position) {
    long remainingBytes = input.byteSize() - position;
    if (remainingBytes < HEADER_BYTES || input.get(LONG, position + POSITION_OFFSET) != position) {
      return null;
    }
    int length = input.get(INT, position + LENGTH_OFFSET);
    if (length < HEADER_BYTES || length > remainingBytes) {
      return null;
    }
    ByteBuffer batch = input.asSlice(position, length).asByteBuffer();
    return batch.getInt() == computeChecksum(batch.duplicate())
        ? Unpooled.copiedBuffer(batch.rewind())
        : null;
  }

  private static boolean hasNonZeroByte(MemorySegment input) {
    long length = input.byteSize();
    // The vectorized comparison finds the first byte that differs from its successor.
    return length > 0
        && (input.get(ValueLayout.JAVA_BYTE, 0) != 0
            || input.asSlice(0, length - 1).mismatch(input.asSlice(1)) >= 0);
  }

  static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  private static void writeArray(ByteBuf output, byte[] array) {
    output.writeInt(array.length).writeBytes(array);
  }

  private static byte[] readArray(ByteBuf input) {
    var array = new byte[input.readInt()];
    input.readBytes(array);
    return array;
  }
}
