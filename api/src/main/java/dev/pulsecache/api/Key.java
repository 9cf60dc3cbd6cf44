package dev.pulsecache.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * The address of a row: a table and a tuple of parts. Create one with {@link Table#getKey}.
 *
 * <p>The encoding is the table name and a zero byte, then each part. A string is a tag, its UTF-8
 * bytes each increased by one, and a zero byte. An integer is a tag that gives its sign and length,
 * and its significant bytes in big-endian order. Unsigned byte order therefore equals tuple order,
 * and one encoding is a byte prefix of another exactly if its tuple is a prefix of the other's.
 */
public final class Key<V> {
  private static final Hasher64 PARTITION_HASHER = Hashing.komihash5_0();
  private static final byte STRING_TAG = 1;
  private static final int NEGATIVE_TAG = 19;
  private static final int NON_NEGATIVE_TAG = 20;

  private final Table<V> table;
  private final byte[] bytes;
  private final int partCount;

  private Key(Table<V> table, byte[] bytes, int partCount) {
    this.table = table;
    this.bytes = bytes;
    this.partCount = partCount;
  }

  static <V> Key<V> encode(Table<V> table, Object[] parts) {
    int capacity = table.getName().length() + 1;
    for (Object part : parts) {
      capacity += part instanceof Number ? 1 + Long.BYTES : 2 + 3 * toText(table, part).length();
    }
    ByteBuffer buffer = ByteBuffer.allocate(capacity);
    buffer.put(table.getName().getBytes(US_ASCII)).put((byte) 0);

    for (int index = 0; index < parts.length; index++) {
      switch (parts[index]) {
        case Long _, Integer _, Short _, Byte _ ->
            putInteger(buffer, ((Number) parts[index]).longValue());
        default -> putString(buffer, toText(table, parts[index]));
      }
    }
    byte[] bytes = Arrays.copyOf(buffer.array(), buffer.position());
    return new Key<>(table, bytes, parts.length);
  }

  /** Returns the key of {@code table} whose {@link #toBytes} is {@code bytes}. */
  public static <V> Key<V> decode(Table<V> table, byte[] bytes) {
    return encode(table, decodeParts(table.getName(), bytes).toArray());
  }

  /** Returns the {@link #toString} of the key whose {@link #toBytes} is {@code bytes}. */
  public static String formatEncoded(byte[] bytes) {
    String tableName = decodeTableName(bytes);
    return tableName + decodeParts(tableName, bytes);
  }

  /** Returns the table name of the key whose {@link #toBytes} is {@code bytes}. */
  public static String decodeTableName(byte[] bytes) {
    return new String(bytes, 0, findTerminator(bytes, 0), US_ASCII);
  }

  /** Returns the {@link #getPartitionHash} of an encoded key, given its table's count. */
  public static long computePartitionHash(byte[] bytes, int partitionPartCount) {
    int start = Math.min(findTerminator(bytes, 0) + 1, bytes.length);
    int end = start;
    for (int index = 0; index < partitionPartCount && end < bytes.length; index++) {
      end =
          1
              + (bytes[end] == STRING_TAG
                  ? findTerminator(bytes, end)
                  : end + getIntegerLength(bytes[end]));
    }
    return PARTITION_HASHER.hashBytesToLong(bytes, start, Math.min(end, bytes.length) - start);
  }

  public Table<V> getTable() {
    return table;
  }

  /** Returns the parts, each a {@link Long} or a {@link String}. */
  public List<Object> getParts() {
    return decodeParts(table.getName(), bytes);
  }

  public long getLong(int index) {
    return (Long) getParts().get(index);
  }

  public String getString(int index) {
    return (String) getParts().get(index);
  }

  public byte[] toBytes() {
    return bytes.clone();
  }

  /** Returns the hash that selects the shard. It is the same in every process and version. */
  public long getPartitionHash() {
    return computePartitionHash(bytes, table.getPartitionPartCount());
  }

  /** Returns whether every key that starts with this one has the same partition hash. */
  public boolean isWithinOnePartition() {
    return partCount >= table.getPartitionPartCount();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key<?> key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return table.getName() + getParts();
  }

  private static String toText(Table<?> table, Object part) {
    return switch (part) {
      case String text -> text;
      case Enum<?> constant -> constant.name();
      case UUID id -> id.toString();
      case null, default ->
          throw new IllegalArgumentException(
              "a key part of table %s must be a string, an integer, an enum or a UUID: %s"
                  .formatted(table, part));
    };
  }

  private static void putString(ByteBuffer buffer, String text) {
    byte[] encoded = text.getBytes(UTF_8);
    // An unpaired surrogate encodes as '?', which would give two keys the same row.
    if (!new String(encoded, UTF_8).equals(text)) {
      throw new IllegalArgumentException("key part has an unpaired surrogate: " + text);
    }
    buffer.put(STRING_TAG);
    for (byte value : encoded) {
      buffer.put((byte) (value + 1));
    }
    buffer.put((byte) 0);
  }

  private static void putInteger(ByteBuffer buffer, long value) {
    int length = Long.BYTES - Long.numberOfLeadingZeros(value < 0 ? ~value : value) / Byte.SIZE;
    buffer.put((byte) (value < 0 ? NEGATIVE_TAG - length : NON_NEGATIVE_TAG + length));
    for (int index = length - 1; index >= 0; index--) {
      buffer.put((byte) (value >> (index * Byte.SIZE)));
    }
  }

  private static List<Object> decodeParts(String tableName, byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(tableName.length() + 1);
    List<Object> parts = new ArrayList<>();
    while (buffer.hasRemaining()) {
      byte tag = buffer.get();
      parts.add(tag == STRING_TAG ? readString(buffer) : readInteger(buffer, tag));
    }
    return parts;
  }

  private static String readString(ByteBuffer buffer) {
    byte[] text = new byte[buffer.remaining()];
    int length = 0;
    for (byte value = buffer.get(); value != 0; value = buffer.get()) {
      text[length++] = (byte) (value - 1);
    }
    return new String(text, 0, length, UTF_8);
  }

  private static long readInteger(ByteBuffer buffer, int tag) {
    boolean negative = tag <= NEGATIVE_TAG;
    long value = negative ? -1 : 0;
    for (int length = getIntegerLength(tag); length > 0; length--) {
      value = (value << Byte.SIZE) | Byte.toUnsignedLong(buffer.get());
    }
    return value;
  }

  private static int getIntegerLength(int tag) {
    return tag <= NEGATIVE_TAG ? NEGATIVE_TAG - tag : tag - NON_NEGATIVE_TAG;
  }

  /** Returns the index of the first zero byte from {@code start}, or the length. */
  private static int findTerminator(byte[] bytes, int start) {
    int index = start;
    while (index < bytes.length && bytes[index] != 0) {
      index++;
    }
    return index;
  }
}
