package dev.pulsecache.store.client;

import dev.pulsecache.api.internal.RowBuild;
import dev.pulsecache.api.internal.RowStamp;
import dev.pulsecache.transport.FieldCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key and its value, both within {@link StoreLimits}. Messages, log entries, snapshots and
 * backups all hold rows in the form of {@link #writeTo}.
 *
 * <p>The high bits of the value's length, which its limit leaves free, tell the kind of its stamp.
 * So a row without a stamp has the encoding of cluster version 1, whose readers refuse any other
 * row for its length.
 *
 * @param value null if the key is absent; never modified
 * @param stamp {@link RowStamp#NONE} if {@code value} is null
 */
@SuppressWarnings("ArrayRecordComponent") // Values are shared to avoid copies.
public record KeyValue(byte[] key, byte @Nullable [] value, RowStamp stamp) {
  private static final int FIRST_PLAIN_STAMP_FLAG = 1 << 30;

  /** The stamp follows the value. */
  private static final int OTHER_STAMP_FLAG = 1 << 29;

  private static final int STAMP_BYTES = Integer.BYTES + Long.BYTES;

  /** Set in a stamp's version if its builds follow, which needs cluster version 3. */
  private static final int BUILD_FLAG = 1 << 31;

  private static final int BUILD_BYTES = 2 * Integer.BYTES + Long.BYTES;

  // A compact constructor would lose the annotation on the array type.
  public KeyValue(byte[] key, byte @Nullable [] value, RowStamp stamp) {
    this.key = key;
    this.value = value;
    this.stamp = value == null ? RowStamp.NONE : stamp;
    StoreLimits.checkKey(key);
    if (value != null) {
      StoreLimits.checkSize("value length in bytes", value.length, StoreLimits.MAX_VALUE_BYTES);
    }
  }

  public KeyValue(byte[] key, byte @Nullable [] value) {
    this(key, value, RowStamp.NONE);
  }

  public static byte[] encodeList(List<KeyValue> rows) {
    return FieldCodec.encodeMessage(
        output -> FieldCodec.writeList(output, rows, KeyValue::writeTo));
  }

  public static List<KeyValue> decodeList(byte[] message) {
    return FieldCodec.decodeMessage(
        message, input -> FieldCodec.readList(input, KeyValue::readFrom));
  }

  public static KeyValue readFrom(ByteBuf input) {
    byte[] key = FieldCodec.readBytes(input);
    int header = input.getInt(input.readerIndex());
    int flag = header & -OTHER_STAMP_FLAG;
    if (flag != FIRST_PLAIN_STAMP_FLAG && flag != OTHER_STAMP_FLAG) {
      return new KeyValue(key, FieldCodec.readNullableBytes(input));
    }
    byte[] value = ByteBufUtil.getBytes(input.skipBytes(Integer.BYTES).readSlice(header - flag));
    return new KeyValue(
        key, value, flag == OTHER_STAMP_FLAG ? readStamp(input) : RowStamp.FIRST_PLAIN);
  }

  public void writeTo(ByteBuf output) {
    FieldCodec.writeBytes(output, key);
    if (value == null || stamp.equals(RowStamp.NONE)) {
      FieldCodec.writeBytes(output, value);
    } else if (stamp.equals(RowStamp.FIRST_PLAIN)) {
      output.writeInt(value.length | FIRST_PLAIN_STAMP_FLAG).writeBytes(value);
    } else {
      writeStamp(output.writeInt(value.length | OTHER_STAMP_FLAG).writeBytes(value), stamp);
    }
  }

  static RowStamp readStamp(ByteBuf input) {
    int version = input.readInt();
    return new RowStamp(
        version & ~BUILD_FLAG,
        input.readLong(),
        (version & BUILD_FLAG) == 0 ? List.of() : FieldCodec.readList(input, KeyValue::readBuild));
  }

  static void writeStamp(ByteBuf output, RowStamp stamp) {
    boolean hasBuilds = !stamp.builds().isEmpty();
    output.writeInt(stamp.version() | (hasBuilds ? BUILD_FLAG : 0)).writeLong(stamp.fingerprint());
    if (hasBuilds) {
      FieldCodec.writeList(output, stamp.builds(), KeyValue::writeBuild);
    }
  }

  static RowBuild readBuild(ByteBuf input) {
    return new RowBuild(input.readInt(), input.readLong(), input.readInt());
  }

  static void writeBuild(RowBuild build, ByteBuf output) {
    output
        .writeInt(build.serviceHash())
        .writeLong(build.firstStartMs())
        .writeInt(build.overlapMs());
  }

  /** Returns the number of bytes that {@link #writeTo} writes. */
  public int getEncodedBytes() {
    boolean hasStampBytes = !stamp.equals(RowStamp.NONE) && !stamp.equals(RowStamp.FIRST_PLAIN);
    return 2 * Integer.BYTES
        + key.length
        + (value == null ? 0 : value.length)
        + (hasStampBytes ? STAMP_BYTES : 0)
        + (stamp.builds().isEmpty() ? 0 : Integer.BYTES + stamp.builds().size() * BUILD_BYTES);
  }

  public KeyValue withoutStamp() {
    return new KeyValue(key, value);
  }

  public KeyValue withoutBuild() {
    return new KeyValue(key, value, stamp.withoutBuilds());
  }

  /** Returns whether {@code other} has the same value and stamp. */
  public boolean hasContentOf(KeyValue other) {
    return stamp.equals(other.stamp) && Arrays.equals(value, other.value);
  }
}
