package dev.pulsecache.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.transport.FieldCodec;
import io.netty.buffer.ByteBuf;

/** The answer to a write. */
@SuppressWarnings("ArrayRecordComponent") // The body is shared to avoid copies.
public record WriteReply(Status status, byte[] body) {
  private static final int MAX_MESSAGE_LENGTH = 16_384;

  public static WriteReply createError(Status status, String message) {
    int length = Math.min(message.length(), MAX_MESSAGE_LENGTH);
    return new WriteReply(status, message.substring(0, length).getBytes(UTF_8));
  }

  static WriteReply readFrom(ByteBuf input) {
    return new WriteReply(
        Status.valueOf(FieldCodec.readString(input)), FieldCodec.readBytes(input));
  }

  void writeTo(ByteBuf output) {
    FieldCodec.writeString(output, status.name());
    FieldCodec.writeBytes(output, body);
  }
}
