package dev.pulsecache.api;

import dev.pulsecache.api.internal.JsonCodec;
import java.util.regex.Pattern;

/** A named set of store rows with one value type. Immutable: declare each one as a constant. */
public final class Table<V> {
  private static final Pattern NAME = Pattern.compile("[\\w.-]{1,100}");

  private final String name;
  private final Codec<V> codec;

  private final int partitionPartCount;

  private Table(String name, Codec<V> codec, int partitionPartCount) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "table name must have 1 to 100 letters, digits, '_', '.' or '-': " + name);
    }
    this.name = name;
    this.codec = codec;
    this.partitionPartCount = partitionPartCount;
  }

  /** Returns a table whose values use {@link Codec#json}. */
  public static <V> Table<V> of(String name, Class<V> valueType) {
    return of(name, Codec.json(valueType));
  }

  public static <V> Table<V> of(String name, Codec<V> codec) {
    JsonCodec.checkStateIsEncoded(codec);
    return new Table<>(name, codec, Integer.MAX_VALUE);
  }

  /**
   * Returns a copy in which the first {@code partCount} parts of a key select its shard, instead of
   * all parts. Keys with equal partition parts are on one shard even if their tables differ, so one
   * {@link Batch} can change them atomically. The store records the count at the first write, and
   * then refuses another.
   */
  public Table<V> withPartitionParts(int partCount) {
    if (partCount < 0) {
      throw new IllegalArgumentException("partCount must not be negative: " + partCount);
    }
    return new Table<>(name, codec, partCount);
  }

  /** Returns a key or a scan prefix. Each part is a string, an integer, an enum or a UUID. */
  public Key<V> getKey(Object... parts) {
    return Key.encode(this, parts);
  }

  /** Returns the argument of {@link #withPartitionParts}, or else {@link Integer#MAX_VALUE}. */
  public int getPartitionPartCount() {
    return partitionPartCount;
  }

  public String getName() {
    return name;
  }

  public Codec<V> getCodec() {
    return codec;
  }

  @Override
  public String toString() {
    return name;
  }
}
