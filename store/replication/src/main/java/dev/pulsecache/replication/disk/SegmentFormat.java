package dev.pulsecache.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.ByteProcessor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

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

  /**
   * A decoded segment.
   *
   * @param validBytes the length of the valid batches
   * @param torn whether anything but zeros follows them
   */
  record Contents(List<LogRecord> records, int validBytes, boolean torn) {}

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
    output.setInt(0, computeChecksum(output, 0, output.writerIndex()));
  }

  static Contents readSegment(Path file) throws IOException {
    ByteBuf input = Unpooled.wrappedBuffer(Files.readAllBytes(file));
    List<LogRecord> records = new ArrayList<>();
    while (isValidBatch(input, input.readerIndex())) {
      int length = input.getInt(input.readerIndex() + LENGTH_OFFSET);
      ByteBuf batch = input.readSlice(length).skipBytes(HEADER_BYTES);
      while (batch.isReadable()) {
        byte type = batch.readByte();
        records.add(
            switch (type) {
              case ENTRY ->
                  new LogRecord.Entry(batch.readInt(), batch.readLong(), readArray(batch));
              case VOTE -> new LogRecord.Vote(batch.readInt(), new String(readArray(batch), UTF_8));
              default -> throw new CorruptDataException(file, "unknown record type " + type);
            });
      }
    }
    int validBytes = input.readerIndex();
    boolean torn = input.forEachByte(ByteProcessor.FIND_NON_NUL) >= 0;
    for (int position = validBytes; torn && position < input.writerIndex(); position++) {
      if (isValidBatch(input, position)) {
        throw new CorruptDataException(file, "invalid batch at offset " + validBytes);
      }
    }
    return new Contents(records, validBytes, torn);
  }

  private static boolean isValidBatch(ByteBuf input, int position) {
    int remainingBytes = input.writerIndex() - position;
    if (remainingBytes < HEADER_BYTES || input.getLong(position + POSITION_OFFSET) != position) {
      return false;
    }
    int length = input.getInt(position + LENGTH_OFFSET);
    return length >= HEADER_BYTES
        && length <= remainingBytes
        && input.getInt(position) == computeChecksum(input, position, length);
  }

  private static int computeChecksum(ByteBuf buffer, int position, int length) {
    var checksum = new CRC32C();
    checksum.update(buffer.nioBuffer(position + LENGTH_OFFSET, length - LENGTH_OFFSET));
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
