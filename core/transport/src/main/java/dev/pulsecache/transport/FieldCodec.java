package dev.pulsecache.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The fixed-width field encodings of Raft's messages, and of the store's messages, log entries and
 * snapshots. Links use the variable-width ones of {@link WirePrimitives}. A store message is a
 * version byte followed by big-endian fields. Malformed input throws {@link
 * IllegalArgumentException}, and never allocates more than a multiple of its own length.
 */
public final class FieldCodec {
  private static final int FORMAT_VERSION = 1;
  private static final int NULL_LENGTH = -1;

  private FieldCodec() {}

  public static byte[] encodeMessage(Consumer<ByteBuf> writer) {
    ByteBuf output = Unpooled.buffer().writeByte(FORMAT_VERSION);
    writer.accept(output);
    return ByteBufUtil.getBytes(output);
  }

  public static <T> T decodeMessage(byte[] message, Function<ByteBuf, T> reader) {
    ByteBuf input = Unpooled.wrappedBuffer(message);
    try {
      int version = input.readUnsignedByte();
      if (version != FORMAT_VERSION) {
        throw new IllegalArgumentException(
            "store format version is %d, expected %d".formatted(version, FORMAT_VERSION));
      }
      T decoded = reader.apply(input);
      if (input.isReadable()) {
        throw new IllegalArgumentException(
            "store message has " + input.readableBytes() + " trailing bytes");
      }
      return decoded;
    } catch (IndexOutOfBoundsException e) {
      throw new IllegalArgumentException(
          "store message of " + message.length + " bytes is truncated", e);
    }
  }

  public static void writeString(ByteBuf output, String text) {
    writeBytes(output, text.getBytes(UTF_8));
  }

  public static String readString(ByteBuf input) {
    return new String(readBytes(input), UTF_8);
  }

  public static void writeBytes(ByteBuf output, byte @Nullable [] bytes) {
    if (bytes == null) {
      output.writeInt(NULL_LENGTH);
    } else {
      output.writeInt(bytes.length).writeBytes(bytes);
    }
  }

  public static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[readLength(input)];
    input.readBytes(bytes);
    return bytes;
  }

  public static byte @Nullable [] readNullableBytes(ByteBuf input) {
    if (input.getInt(input.readerIndex()) == NULL_LENGTH) {
      input.skipBytes(Integer.BYTES);
      return null;
    }
    return readBytes(input);
  }

  public static <T> void writeList(
      ByteBuf output, Collection<T> elements, BiConsumer<T, ByteBuf> writer) {
    output.writeInt(elements.size());
    for (T element : elements) {
      writer.accept(element, output);
    }
  }

  public static <T> List<T> readList(ByteBuf input, Function<ByteBuf, T> reader) {
    int elementCount = readLength(input);
    List<T> elements = new ArrayList<>(elementCount);
    for (int index = 0; index < elementCount; index++) {
      elements.add(reader.apply(input));
    }
    return elements;
  }

  private static int readLength(ByteBuf input) {
    long length = input.readUnsignedInt();
    if (length > input.readableBytes()) {
      throw new IllegalArgumentException(
          "length of a message field is %d, above the limit of %d"
              .formatted(length, input.readableBytes()));
    }
    return (int) length;
  }
}
