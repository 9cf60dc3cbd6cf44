package dev.pulsecache.store.client;

import dev.pulsecache.protocol.origin.KeyRange;
import dev.pulsecache.transport.FieldCodec;

/**
 * The argument of a call to a shard's scan endpoint.
 *
 * @param limit the most rows of a page, or {@link #NO_LIMIT} for all rows or a failure
 * @param ownershipHash makes a scan of a whole shard another call once that shard owns other
 *     partitions; 0 for any other scan
 */
public record ScanRequest(KeyRange range, int limit, boolean isDescending, long ownershipHash) {
  public static final int NO_LIMIT = Integer.MAX_VALUE;

  public ScanRequest {
    if (limit < 1) {
      throw new IllegalArgumentException("scan limit is " + limit + ", expected at least 1");
    }
  }

  public ScanRequest(KeyRange range, int limit, boolean isDescending) {
    this(range, limit, isDescending, 0);
  }

  ScanRequest withOwnershipHash(long hash) {
    return new ScanRequest(range, limit, isDescending, hash);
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
          return new ScanRequest(
              KeyRange.of(start, end),
              input.readInt(),
              input.readBoolean(),
              input.isReadable() ? input.readLong() : 0);
        });
  }

  byte[] encode() {
    return FieldCodec.encodeMessage(
        output -> {
          FieldCodec.writeBytes(output, range.getStart());
          FieldCodec.writeBytes(output, range.getEnd());
          output.writeInt(limit).writeBoolean(isDescending);
          if (ownershipHash != 0) {
            output.writeLong(ownershipHash);
          }
        });
  }
}
