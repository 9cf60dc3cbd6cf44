package dev.pulsecache.store.client;

import io.netty.buffer.ByteBuf;

/**
 * The request id by which a shard deduplicates the attempts of one write.
 *
 * @param sequence unique in the session
 * @param firstPendingSequence the client awaits no write with a lower sequence, so the shard may
 *     drop those replies, and must refuse those writes from then on
 */
public record WriteId(SessionId sessionId, long sequence, long firstPendingSequence) {
  static final int ENCODED_BYTES = 5 * Long.BYTES;

  public static WriteId readFrom(ByteBuf input) {
    return new WriteId(SessionId.readFrom(input), input.readLong(), input.readLong());
  }

  public void writeTo(ByteBuf output) {
    sessionId.writeTo(output);
    output.writeLong(sequence).writeLong(firstPendingSequence);
  }
}
