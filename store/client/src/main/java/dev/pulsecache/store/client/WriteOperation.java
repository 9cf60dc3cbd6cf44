package dev.pulsecache.store.client;

import dev.pulsecache.transport.FieldCodec;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a write, on an encoded key. */
public sealed interface WriteOperation {
  byte EXPECT_TYPE = 1;
  byte PUT_TYPE = 2;
  byte APPLY_TYPE = 3;
  byte PUT_WITH_SCHEMA_TYPE = 4;

  /** Returns the key, with the expected value, the new value or the function's argument. */
  KeyValue operand();

  /** Cancels the write unless the key has the value. */
  record Expect(KeyValue operand) implements WriteOperation {}

  /**
   * Replaces or deletes the value.
   *
   * @param schema the text of the writer's {@code RowSchema}, or null to replace every field
   */
  record Put(KeyValue operand, @Nullable String schema) implements WriteOperation {
    public Put(KeyValue operand) {
      this(operand, null);
    }
  }

  /** Runs a named update function at the leader. */
  record Apply(KeyValue operand, String functionName) implements WriteOperation {}

  /** The list {@code schemas} holds those that occurred earlier in the message. */
  static WriteOperation readFrom(ByteBuf input, List<String> schemas) {
    KeyValue operand = KeyValue.readFrom(input);
    byte type = input.readByte();
    return switch (type) {
      case EXPECT_TYPE -> new Expect(operand);
      case PUT_TYPE -> new Put(operand);
      case PUT_WITH_SCHEMA_TYPE -> {
        int index = input.readUnsignedShort();
        if (index == schemas.size()) {
          schemas.add(FieldCodec.readString(input));
        }
        yield new Put(operand, schemas.get(index));
      }
      case APPLY_TYPE -> new Apply(operand, FieldCodec.readString(input));
      default -> throw new IllegalArgumentException("unknown write operation type " + type);
    };
  }

  default void writeTo(ByteBuf output, List<String> schemas) {
    operand().writeTo(output);
    switch (this) {
      case Expect _ -> output.writeByte(EXPECT_TYPE);
      case Put(_, String schema) when schema != null -> {
        int index = schemas.indexOf(schema);
        output.writeByte(PUT_WITH_SCHEMA_TYPE).writeShort(index < 0 ? schemas.size() : index);
        if (index < 0) {
          schemas.add(schema);
          FieldCodec.writeString(output, schema);
        }
      }
      case Put _ -> output.writeByte(PUT_TYPE);
      case Apply apply ->
          FieldCodec.writeString(output.writeByte(APPLY_TYPE), apply.functionName());
    }
  }
}
