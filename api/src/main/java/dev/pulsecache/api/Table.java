package dev.pulsecache.api;

import dev.pulsecache.api.internal.RowStamp;
import dev.pulsecache.api.internal.RowType;
import java.util.regex.Pattern;

/** A named set of store rows with one value type. Immutable: declare each one as a constant. */
public final class Table<V> {
  private static final Pattern NAME = Pattern.compile("[\\w.-]{1,100}");

  private final String name;
  private final RowType<V> rowType;
  private final int partitionPartCount;

  private Table(String name, RowType<V> rowType, int partitionPartCount) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "table name must have 1 to 100 letters, digits, '_', '.' or '-': " + name);
    }
    this.name = name;
    this.rowType = rowType;
    this.partitionPartCount = partitionPartCount;
  }

  /** Returns a table whose values use {@link Codec#json}. */
  public static <V> Table<V> of(String name, Class<V> valueType) {
    return of(name, Codec.json(valueType));
  }

  /**
   * Returns a table whose values use {@code codec}. The store identifies their type by the type
   * argument that the codec's class declares or, if that class is generic, by each value's class.
   */
  public static <V> Table<V> of(String name, Codec<V> codec) {
    return new Table<>(name, RowType.create(name, codec, null), Integer.MAX_VALUE);
  }

  /**
   * Returns a table with a generic custom codec, whose values do not show their type.
   *
   * @param valueClass the common supertype of the values, or of the elements of collections
   */
  public static <V> Table<V> of(String name, Class<?> valueClass, Codec<V> codec) {
    return new Table<>(name, RowType.create(name, codec, valueClass), Integer.MAX_VALUE);
  }

  /**
   * Returns a copy with another version of the value type; the default is 1. A row keeps the
   * version that last wrote it. The store refuses a write by a lower version, and one by another
   * type with the same version, unless it can merge the two. So raise the version with each change
   * of the type or its format, except when a plain record gains or loses a component.
   */
  public Table<V> withVersion(int version) {
    if (version < RowStamp.FIRST_VERSION) {
      throw new IllegalArgumentException(
          "the version of table %s must be at least 1: %d".formatted(name, version));
    }
    return new Table<>(name, rowType.withVersion(version), partitionPartCount);
  }

  /**
   * Returns a copy in which the first {@code partCount} parts of a key select its shard, instead of
   * all parts. Keys with equal partition parts are on one shard even if their tables differ, so one
   * {@link Batch} can change them atomically. The store records the count at the first read or
   * write, and then refuses another.
   */
  public Table<V> withPartitionParts(int partCount) {
    if (partCount < 0) {
      throw new IllegalArgumentException("partCount must not be negative: " + partCount);
    }
    return new Table<>(name, rowType, partCount);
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
    return rowType.getCodec();
  }

  /** Returns the argument of {@link #withVersion}, or else 1. */
  public int getVersion() {
    return rowType.getVersion();
  }

  /** For Pulse Cache's store only. */
  public RowType<V> getRowType() {
    return rowType;
  }

  @Override
  public String toString() {
    return name;
  }
}
