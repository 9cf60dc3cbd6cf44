package dev.pulsecache.grpc;

import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Keeps a message serialized, in a heap buffer, so that a hit parses nothing. */
enum BufferMarshaller implements MethodDescriptor.Marshaller<ByteBuffer> {
  INSTANCE;

  /** Lets the transport and the parser allocate once. */
  private static final class SizedStream extends ByteArrayInputStream implements KnownLength {
    SizedStream(ByteBuffer message) {
      super(message.array(), message.arrayOffset() + message.position(), message.remaining());
    }
  }

  @Override
  public InputStream stream(ByteBuffer message) {
    return new SizedStream(message);
  }

  @Override
  public ByteBuffer parse(InputStream stream) {
    try (stream) {
      if (!(stream instanceof KnownLength)) {
        return ByteBuffer.wrap(stream.readAllBytes());
      }
      var bytes = new byte[stream.available()];
      return ByteBuffer.wrap(bytes, 0, stream.readNBytes(bytes, 0, bytes.length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
