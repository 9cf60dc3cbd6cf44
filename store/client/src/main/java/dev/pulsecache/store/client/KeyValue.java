package dev.pulsecache.store.client;

import dev.pulsecache.transport.FieldCodec;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key and its value, both within {@link StoreLimits}.
 *
 * @param value null if the key is absent; never modified
 */
@SuppressWarnings("ArrayRecordComponent") // Values are shared to avoid copies.
public record KeyValue(byte[] key, byte @Nullable [] value) {
  // A compact constructor would lose the annotation on the array type.
  public KeyValue(byte[] key, byte @Nullable [] value) {
    this.key = key;
    this.value = value;
    StoreLimits.checkKey(key);
    if (value != null) {
      StoreLimits.checkSize("value length in bytes", value.length, StoreLimits.MAX_VALUE_BYTES);
    }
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
    return new KeyValue(FieldCodec.readBytes(input), FieldCodec.readNullableBytes(input));
  }

  public void writeTo(ByteBuf output) {
    FieldCodec.writeBytes(output, key);
    FieldCodec.writeBytes(output, value);
  }

  /** Returns the number of bytes that {@link #writeTo} writes. */
  public int getEncodedBytes() {
    return 2 * Integer.BYTES + key.length + (value == null ? 0 : value.length);
  }
}
