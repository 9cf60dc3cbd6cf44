package dev.pulsecache.store.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.internal.EncodedUpdates;
import dev.pulsecache.api.internal.RowBuild;
import dev.pulsecache.api.internal.RowStamp;
import dev.pulsecache.api.internal.RowWriter;
import dev.pulsecache.api.internal.UpdateCaller;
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

  // These two need cluster version 2.
  byte PUT_WITH_STAMP_TYPE = 5;
  byte APPLY_WITH_FINGERPRINT_TYPE = 6;

  /** Needs cluster version 3. */
  byte APPLY_WITH_CALLER_TYPE = 7;

  /** Returns the key, with the expected value, the new value or the function's argument. */
  KeyValue operand();

  /** Cancels the write unless the key has the value. */
  record Expect(KeyValue operand) implements WriteOperation {}

  /**
   * Replaces or deletes the value.
   *
   * @param writer null to store {@code operand} as it is, with its stamp, as a copy of a row does
   */
  record Put(KeyValue operand, @Nullable RowWriter writer) implements WriteOperation {
    public Put(KeyValue operand) {
      this(operand, null);
    }
  }

  /**
   * Runs a named update function at the leader.
   *
   * @param functionTableName the table for which the caller declares the function, or null if that
   *     is the key's. {@link WriteRequest} encodes it.
   * @param mustKeepRow whether the store refuses a deletion. {@link WriteRequest} encodes it.
   */
  record Apply(
      KeyValue operand,
      String functionName,
      long argumentFingerprint,
      @Nullable String functionTableName,
      @Nullable UpdateCaller caller,
      boolean mustKeepRow)
      implements WriteOperation {
    public Apply(KeyValue operand, String functionName) {
      this(
          operand,
          functionName,
          EncodedUpdates.NO_FINGERPRINT,
          null,
          null,
          /* mustKeepRow= */ false);
    }

    Apply withFunctionTable(String tableName) {
      return new Apply(operand, functionName, argumentFingerprint, tableName, caller, mustKeepRow);
    }

    Apply withKeptRow() {
      return new Apply(
          operand,
          functionName,
          argumentFingerprint,
          functionTableName,
          caller,
          /* mustKeepRow= */ true);
    }
  }

  /** Returns the form of cluster version 1, which tells no version or fingerprint of the writer. */
  default WriteOperation withoutWriterStamp() {
    return switch (this) {
      case Put(KeyValue operand, RowWriter writer) when writer != null ->
          new Put(
              operand,
              writer.schema() == null ? null : new RowWriter(RowStamp.NONE, writer.schema(), null));
      case Apply apply -> new Apply(apply.operand, apply.functionName);
      default -> this;
    };
  }

  /** The list {@code writers} holds those that occurred earlier in the message. */
  static WriteOperation readFrom(ByteBuf input, List<RowWriter> writers) {
    KeyValue operand = KeyValue.readFrom(input);
    byte type = input.readByte();
    return switch (type) {
      case EXPECT_TYPE -> new Expect(operand);
      case PUT_TYPE -> new Put(operand);
      case PUT_WITH_SCHEMA_TYPE, PUT_WITH_STAMP_TYPE -> {
        int index = input.readUnsignedShort();
        if (index == writers.size()) {
          writers.add(
              type == PUT_WITH_SCHEMA_TYPE
                  ? new RowWriter(RowStamp.NONE, FieldCodec.readString(input), null)
                  : new RowWriter(KeyValue.readStamp(input), readText(input), readText(input)));
        }
        yield new Put(operand, writers.get(index));
      }
      case APPLY_TYPE -> new Apply(operand, FieldCodec.readString(input));
      case APPLY_WITH_FINGERPRINT_TYPE ->
          new Apply(
              operand,
              FieldCodec.readString(input),
              input.readLong(),
              null,
              null,
              /* mustKeepRow= */ false);
      case APPLY_WITH_CALLER_TYPE ->
          new Apply(
              operand,
              FieldCodec.readString(input),
              input.readLong(),
              null,
              new UpdateCaller(
                  input.readLong(), input.readBoolean() ? KeyValue.readBuild(input) : null),
              /* mustKeepRow= */ false);
      default -> throw new IllegalArgumentException("unknown write operation type " + type);
    };
  }

  private static @Nullable String readText(ByteBuf input) {
    String text = FieldCodec.readString(input);
    return text.isEmpty() ? null : text;
  }

  default void writeTo(ByteBuf output, List<RowWriter> writers) {
    operand().writeTo(output);
    switch (this) {
      case Expect _ -> output.writeByte(EXPECT_TYPE);
      case Put(_, RowWriter writer) when writer != null -> writeWriter(output, writer, writers);
      case Put _ -> output.writeByte(PUT_TYPE);
      case Apply(_, String name, long fingerprint, _, UpdateCaller caller, _)
          when caller != null -> {
        FieldCodec.writeString(output.writeByte(APPLY_WITH_CALLER_TYPE), name);
        RowBuild build = caller.build();
        output.writeLong(fingerprint).writeLong(caller.functionHash()).writeBoolean(build != null);
        if (build != null) {
          KeyValue.writeBuild(build, output);
        }
      }
      case Apply apply when apply.argumentFingerprint == EncodedUpdates.NO_FINGERPRINT ->
          FieldCodec.writeString(output.writeByte(APPLY_TYPE), apply.functionName);
      case Apply apply -> {
        FieldCodec.writeString(output.writeByte(APPLY_WITH_FINGERPRINT_TYPE), apply.functionName);
        output.writeLong(apply.argumentFingerprint);
      }
    }
  }

  private static void writeWriter(ByteBuf output, RowWriter writer, List<RowWriter> writers) {
    boolean hasStamp = !writer.stamp().equals(RowStamp.NONE);
    int index = writers.indexOf(writer);
    output.writeByte(hasStamp ? PUT_WITH_STAMP_TYPE : PUT_WITH_SCHEMA_TYPE);
    output.writeShort(index < 0 ? writers.size() : index);
    if (index >= 0) {
      return;
    }
    writers.add(writer);
    if (hasStamp) {
      KeyValue.writeStamp(output, writer.stamp());
      FieldCodec.writeString(output, requireNonNullElse(writer.schema(), ""));
      FieldCodec.writeString(output, requireNonNullElse(writer.shape(), ""));
    } else {
      FieldCodec.writeString(output, requireNonNull(writer.schema()));
    }
  }
}
