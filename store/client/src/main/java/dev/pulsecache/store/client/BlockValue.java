package dev.pulsecache.store.client;

import dev.pulsecache.transport.FieldCodec;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The value of a row of {@link ExternalKeys#BLOCKS}. Both lists hold encoded keys.
 *
 * @param blockedKeys get no grants while the row exists
 * @param changedKeys count as changed when the row is written (R17)
 */
public record BlockValue(Kind kind, List<byte[]> blockedKeys, List<byte[]> changedKeys) {
  public static final BlockValue OPEN_GROUP = new BlockValue(Kind.OPEN_GROUP, List.of(), List.of());

  /** The stage of a group (R22), or that the row is none. */
  public enum Kind {
    BLOCK,
    OPEN_GROUP,
    CLOSED_GROUP
  }

  public static BlockValue createBlock(List<byte[]> keys) {
    return new BlockValue(Kind.BLOCK, keys, keys);
  }

  /** A plain block has the encoding of disk versions 1 and 2. */
  public byte[] encode() {
    return FieldCodec.encodeMessage(
        output -> {
          writeKeys(output, blockedKeys);
          if (kind != Kind.BLOCK) {
            writeKeys(output.writeBoolean(kind == Kind.OPEN_GROUP), changedKeys);
          }
        });
  }

  public static BlockValue decode(byte[] value) {
    return FieldCodec.decodeMessage(
        value,
        input -> {
          List<byte[]> blockedKeys = FieldCodec.readList(input, FieldCodec::readBytes);
          return input.isReadable()
              ? new BlockValue(
                  input.readBoolean() ? Kind.OPEN_GROUP : Kind.CLOSED_GROUP,
                  blockedKeys,
                  FieldCodec.readList(input, FieldCodec::readBytes))
              : createBlock(blockedKeys);
        });
  }

  private static void writeKeys(ByteBuf output, List<byte[]> keys) {
    FieldCodec.writeList(output, keys, (key, list) -> FieldCodec.writeBytes(list, key));
  }
}
