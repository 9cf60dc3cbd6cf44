package dev.pulsecache.transport;

import static dev.pulsecache.transport.WirePrimitives.decodeZigZag;
import static dev.pulsecache.transport.WirePrimitives.encodeZigZag;
import static dev.pulsecache.transport.WirePrimitives.readVarint;
import static dev.pulsecache.transport.WirePrimitives.writeVarint;

import io.netty.buffer.ByteBuf;

/**
 * Encodes a grant id as the differences of its two 32-bit halves from those of the previous id.
 * Neighboring ids take one byte each.
 */
final class GrantIdCodec {
  private GrantIdCodec() {}

  static void writeGrantId(ByteBuf output, long grantId, long previousId) {
    int lowDelta = (int) grantId - (int) previousId;
    int highDelta = (int) (grantId >> 32) - (int) (previousId >> 32);
    writeVarint(output, (encodeZigZag(lowDelta) << 1) | (highDelta == 0 ? 0 : 1));
    if (highDelta != 0) {
      writeVarint(output, encodeZigZag(highDelta));
    }
  }

  static long readGrantId(ByteBuf input, long previousId) {
    long first = readVarint(input);
    long low = previousId + decodeZigZag(first >>> 1);
    long high = (previousId >> 32) + ((first & 1) == 0 ? 0 : decodeZigZag(readVarint(input)));
    return (high << 32) | (low & 0xFFFF_FFFFL);
  }

  static void writeGrantIds(ByteBuf output, long[] grantIds, int startIndex, int endIndex) {
    writeVarint(output, endIndex - startIndex);
    long previousId = 0;
    for (int i = startIndex; i < endIndex; i++) {
      writeGrantId(output, grantIds[i], previousId);
      previousId = grantIds[i];
    }
  }

  static long[] readGrantIds(ByteBuf input) {
    int limit = Math.min(WireLimits.MAX_GRANT_IDS_PER_FRAME, input.readableBytes());
    long[] grantIds = new long[WirePrimitives.readBoundedVarint(input, "grant id count", limit)];
    long previousId = 0;
    for (int i = 0; i < grantIds.length; i++) {
      previousId = readGrantId(input, previousId);
      grantIds[i] = previousId;
    }
    return grantIds;
  }
}
