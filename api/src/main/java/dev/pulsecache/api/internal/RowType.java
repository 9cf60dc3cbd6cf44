package dev.pulsecache.api.internal;

import dev.pulsecache.api.Codec;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/** The codec and version of a table, from which each write gets its {@link RowWriter}. */
public final class RowType<V> {
  private final String tableName;
  private final Codec<V> codec;
  private final int version;

  /** Empty if only a value shows the type. */
  private final OptionalLong fingerprint;

  private final @Nullable String shape;
  private final boolean hasOpenContent;

  private RowType(
      String tableName,
      Codec<V> codec,
      int version,
      OptionalLong fingerprint,
      @Nullable String shape,
      boolean hasOpenContent) {
    this.tableName = tableName;
    this.codec = codec;
    this.version = version;
    this.fingerprint = fingerprint;
    this.shape = shape;
    this.hasOpenContent = hasOpenContent;
  }

  /**
   * Returns the first version. A {@code valueClass} overrides what a custom codec's class shows.
   *
   * @throws IllegalArgumentException if a field of the type is not encoded
   */
  public static <V> RowType<V> create(
      String tableName, Codec<V> codec, @Nullable Class<?> valueClass) {
    JsonCodec.checkStateIsEncoded(codec);
    String shape = codec instanceof JsonCodec<V> json ? json.findShape() : null;
    OptionalLong fingerprint;
    if (codec instanceof JsonCodec<V> json) {
      fingerprint =
          OptionalLong.of(shape == null ? json.getFingerprint() : RowStamp.PLAIN_FINGERPRINT);
    } else if (valueClass != null) {
      fingerprint = OptionalLong.of(CustomCodecTypes.getFingerprint(valueClass));
    } else {
      fingerprint = CustomCodecTypes.findFingerprint(codec);
    }
    return new RowType<>(
        tableName,
        codec,
        RowStamp.FIRST_VERSION,
        fingerprint,
        shape,
        isOpenType(codec, valueClass));
  }

  private static boolean isOpenType(Codec<?> codec, @Nullable Class<?> valueClass) {
    if (codec instanceof JsonCodec<?> json) {
      return !json.isPlain() && TypeGraph.hasOpenContent(json.getType(), /* isJson= */ true);
    } else if (codec.equals(Codec.bytes())) {
      return true;
    }
    JavaType type =
        valueClass == null
            ? CustomCodecTypes.findTypeArgument(codec.getClass())
            : CanonicalJson.MAPPER.constructType(valueClass);
    return type != null
        && (type.hasRawClass(byte[].class) || TypeGraph.hasOpenContent(type, /* isJson= */ false));
  }

  /**
   * Returns whether {@code encoded} may have JSON members that the type does not declare, as in
   * bytes, a {@code JsonNode} or an {@code Object}.
   */
  public boolean hasOpenContent(byte[] encoded) {
    return hasOpenContent && JsonTrees.startsWithStructure(encoded);
  }

  boolean mayHaveOpenContent() {
    return hasOpenContent;
  }

  public RowType<V> withVersion(int newVersion) {
    return new RowType<>(tableName, codec, newVersion, fingerprint, shape, hasOpenContent);
  }

  public Codec<V> getCodec() {
    return codec;
  }

  /** Returns whether {@code other} has this version and, as far as that shows, this format. */
  boolean isSameType(RowType<?> other) {
    return version == other.version
        && fingerprint.equals(other.fingerprint)
        && Objects.equals(shape, other.shape)
        && codec.getClass() == other.codec.getClass();
  }

  public int getVersion() {
    return version;
  }

  /**
   * Returns the writer of a put of {@code value}. Its encoding, {@code encoded}, has added its
   * subtypes to the schema.
   *
   * @throws IllegalArgumentException if neither the codec nor the value shows the type
   */
  public RowWriter createWriter(V value, byte[] encoded) {
    RowSchema schema = findSchema(encoded);
    return new RowWriter(
        new RowStamp(version, fingerprint.orElseGet(() -> computeFingerprint(value))),
        schema == null ? null : schema.toString(),
        shape);
  }

  /** Returns null if a put of {@code encoded} replaces all of the row. */
  public @Nullable RowSchema findSchema(byte[] encoded) {
    return codec instanceof JsonCodec<V> || JsonTrees.startsWithStructure(encoded)
        ? JsonCodec.findSchema(codec)
        : null;
  }

  /** Returns the writer of a delete, of which only the version counts. */
  public RowWriter createDeleter() {
    return new RowWriter(new RowStamp(version, RowStamp.PLAIN_FINGERPRINT), null, null);
  }

  /** Makes the checks of a write that need no new value, before the stored one is decoded. */
  void checkRow(RowStamp storedStamp, byte @Nullable [] stored) {
    var stamp = new RowStamp(version, fingerprint.orElse(storedStamp.fingerprint()));
    new RowWriter(stamp, null, shape).checkRow(tableName, storedStamp, stored);
  }

  private long computeFingerprint(@Nullable V value) {
    if (value == null || CustomCodecTypes.streamContent(value) != null) {
      throw new IllegalArgumentException(
          ("the row type of table %s is unknown, because its codec %s is generic and the value is"
                  + " null or a container; declare the table with Table.of(name, valueClass, codec),"
                  + " with the class of the container's elements")
              .formatted(tableName, codec.getClass().getName()));
    }
    return CustomCodecTypes.getFingerprint(value.getClass());
  }
}
