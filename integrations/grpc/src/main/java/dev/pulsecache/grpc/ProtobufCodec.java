package dev.pulsecache.grpc;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.pulsecache.api.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Encodes the requests, responses or rows of the service API as Protocol Buffers. It keeps unknown
 * fields and sorts maps. Another version of the library may encode an equal message differently,
 * which only costs a hit.
 */
public final class ProtobufCodec<T extends MessageLite> implements Codec<T> {
  private final Parser<T> parser;

  private ProtobufCodec(Parser<T> parser) {
    this.parser = parser;
  }

  /** Returns the codec of a message type, as in {@code ProtobufCodec.of(Product.parser())}. */
  public static <T extends MessageLite> ProtobufCodec<T> of(Parser<T> parser) {
    return new ProtobufCodec<>(parser);
  }

  @Override
  public byte[] encode(T message) {
    var bytes = new byte[message.getSerializedSize()];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.useDeterministicSerialization();
    try {
      message.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.checkNoSpaceLeft();
    return bytes;
  }

  @Override
  public T decode(byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("invalid Protocol Buffers message: " + e.getMessage(), e);
    }
  }

  @Override
  public boolean preservesValues() {
    return true;
  }

  @Override
  public boolean isImmutable() {
    return true;
  }

  @Override
  public String getContentType() {
    return "application/protobuf";
  }
}
