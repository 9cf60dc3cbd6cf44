package dev.pulsecache.replication.network;

import dev.pulsecache.protocol.ClusterVersion;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The first message of a connection, which is repeated whenever the sender's version rises.
 *
 * <p>A replica of {@link ClusterVersion#V1} accepts no other handshake and no other message type.
 * The message is therefore one of its pongs with two more bytes. That replica ignores a pong that
 * precedes its peer's status.
 *
 * @param supportedVersion the latest version that both the sender and this process support
 */
record VersionMessage(ClusterVersion supportedVersion, ClusterVersion currentVersion) {
  private static final byte PONG_TYPE = 5;
  private static final int PONG_FIELD_BYTES = 3 * Long.BYTES;
  private static final int LENGTH = 1 + PONG_FIELD_BYTES + 2;

  /** Returns null, and consumes nothing, if {@code message} is of another type. */
  static @Nullable VersionMessage tryDecode(ByteBuf message) {
    if (message.readableBytes() != LENGTH || message.getByte(message.readerIndex()) != PONG_TYPE) {
      return null;
    }
    message.skipBytes(1 + PONG_FIELD_BYTES);
    return new VersionMessage(
        ClusterVersion.findCommonVersion(message.readUnsignedByte()),
        ClusterVersion.fromNumber(message.readUnsignedByte()));
  }

  void encode(ByteBuf output) {
    output
        .writeByte(PONG_TYPE)
        .writeZero(PONG_FIELD_BYTES)
        .writeByte(supportedVersion.getNumber())
        .writeByte(currentVersion.getNumber());
  }
}
