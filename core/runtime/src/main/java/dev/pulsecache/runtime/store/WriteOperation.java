package dev.pulsecache.runtime.store;

import io.netty.buffer.ByteBuf;

/** One step of a write, on an encoded key. */
public sealed interface WriteOperation {
  byte EXPECT_TYPE = 1;
  byte PUT_TYPE = 2;
  byte APPLY_TYPE = 3;

  /** Returns the key, with the expected value, the new value or the function's argument. */
  KeyValue operand();

  /** Cancels the write unless the key has the value. */
  record Expect(KeyValue operand) implements WriteOperation {}

  /** Replaces or deletes the value. */
  record Put(KeyValue operand) implements WriteOperation {}

  /** Runs a named update function at the leader. */
  record Apply(KeyValue operand, String functionName) implements WriteOperation {}

  static WriteOperation readFrom(ByteBuf input) {
    KeyValue operand = KeyValue.readFrom(input);
    byte type = input.readByte();
    return switch (type) {
      case EXPECT_TYPE -> new Expect(operand);
      case PUT_TYPE -> new Put(operand);
      case APPLY_TYPE -> new Apply(operand, FieldCodec.readString(input));
      default -> throw new IllegalArgumentException("unknown write operation type " + type);
    };
  }

  default void writeTo(ByteBuf output) {
    operand().writeTo(output);
    switch (this) {
      case Expect _ -> output.writeByte(EXPECT_TYPE);
      case Put _ -> output.writeByte(PUT_TYPE);
      case Apply apply ->
          FieldCodec.writeString(output.writeByte(APPLY_TYPE), apply.functionName());
    }
  }
}
