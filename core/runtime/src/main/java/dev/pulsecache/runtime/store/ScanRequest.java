package dev.pulsecache.runtime.store;

import dev.pulsecache.protocol.KeyRange;

/**
 * The argument of a call to a shard's scan endpoint.
 *
 * @param limit the most rows of a page, or {@link #NO_LIMIT} for all rows or a failure
 */
public record ScanRequest(KeyRange range, int limit, boolean isDescending) {
  public static final int NO_LIMIT = Integer.MAX_VALUE;

  public ScanRequest {
    if (limit < 1) {
      throw new IllegalArgumentException("scan limit is " + limit + ", expected at least 1");
    }
  }

  public static ScanRequest decode(byte[] message) {
    return FieldCodec.decodeMessage(
        message,
        input -> {
          byte[] start = FieldCodec.readBytes(input);
          byte[] end = FieldCodec.readBytes(input);
          // A bound may be the successor of the longest key.
          StoreLimits.checkSize(
              "scan bound length in bytes",
              Math.max(start.length, end.length),
              StoreLimits.MAX_KEY_BYTES + 1);
          return new ScanRequest(KeyRange.of(start, end), input.readInt(), input.readBoolean());
        });
  }

  byte[] encode() {
    return FieldCodec.encodeMessage(
        output -> {
          FieldCodec.writeBytes(output, range.getStart());
          FieldCodec.writeBytes(output, range.getEnd());
          output.writeInt(limit).writeBoolean(isDescending);
        });
  }
}
