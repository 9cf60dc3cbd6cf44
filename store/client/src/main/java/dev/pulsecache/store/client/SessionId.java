package dev.pulsecache.store.client;

import io.netty.buffer.ByteBuf;
import java.util.UUID;

/**
 * Identifies one client's sequence of writes to one shard.
 *
 * @param generation the shard's session generation when the client started this session. A shard
 *     opens only sessions of its current generation, so an evicted session never reopens.
 */
public record SessionId(UUID clientId, long generation) {
  public static SessionId readFrom(ByteBuf input) {
    return new SessionId(new UUID(input.readLong(), input.readLong()), input.readLong());
  }

  public void writeTo(ByteBuf output) {
    output
        .writeLong(clientId.getMostSignificantBits())
        .writeLong(clientId.getLeastSignificantBits())
        .writeLong(generation);
  }
}
