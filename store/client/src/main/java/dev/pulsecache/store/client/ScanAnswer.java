package dev.pulsecache.store.client;

import dev.pulsecache.transport.FieldCodec;
import java.util.List;

/**
 * The answer to a {@link ScanRequest}.
 *
 * @param isTruncated whether the scan stopped at the last row, and did not read the rest of its
 *     range
 */
public record ScanAnswer(List<KeyValue> rows, boolean isTruncated) {
  /** The encoded length apart from the rows. */
  public static final int OVERHEAD_BYTES = new ScanAnswer(List.of(), false).encode().length;

  public static ScanAnswer decode(byte[] message) {
    return FieldCodec.decodeMessage(
        message,
        input ->
            new ScanAnswer(FieldCodec.readList(input, KeyValue::readFrom), input.readBoolean()));
  }

  public byte[] encode() {
    return FieldCodec.encodeMessage(
        output -> {
          FieldCodec.writeList(output, rows, KeyValue::writeTo);
          output.writeBoolean(isTruncated);
        });
  }
}
