package dev.pulsecache.store;

import dev.pulsecache.runtime.store.KeyValue;
import dev.pulsecache.runtime.store.WriteId;
import io.netty.buffer.ByteBuf;

/**
 * One change to the replicated state. Log entries and snapshots are both sequences of commands.
 * Commands hold effects, not requests, so followers run no application code.
 */
sealed interface Command {
  byte SET_ROW_TYPE = 1;
  byte RECORD_REPLY_TYPE = 2;
  byte RAISE_SESSION_GENERATION_TYPE = 3;
  byte SET_SUCCESSOR_WAIT_TYPE = 4;

  /** An upper bound on the encoded size of a command, apart from keys, values and reply bodies. */
  int MAX_OVERHEAD_BYTES = 80;

  /** Replaces or deletes a row. */
  record SetRow(KeyValue row) implements Command {}

  /** Marks a write as applied. */
  record RecordReply(WriteId id, WriteReply reply) implements Command {}

  /** Restores {@link SessionTable}'s generation from a snapshot. */
  record RaiseSessionGeneration(long generation) implements Command {}

  /** Sets the time for which a later leader must delay writes (R10). */
  record SetSuccessorWait(long waitNs) implements Command {}

  static Command readFrom(ByteBuf input) {
    byte type = input.readByte();
    return switch (type) {
      case SET_ROW_TYPE -> new SetRow(KeyValue.readFrom(input));
      case RECORD_REPLY_TYPE ->
          new RecordReply(WriteId.readFrom(input), WriteReply.readFrom(input));
      case RAISE_SESSION_GENERATION_TYPE -> new RaiseSessionGeneration(input.readLong());
      case SET_SUCCESSOR_WAIT_TYPE -> new SetSuccessorWait(input.readLong());
      default -> throw new IllegalArgumentException("unknown store command type " + type);
    };
  }

  default void writeTo(ByteBuf output) {
    switch (this) {
      case SetRow(KeyValue row) -> row.writeTo(output.writeByte(SET_ROW_TYPE));
      case RecordReply(WriteId id, WriteReply reply) -> {
        id.writeTo(output.writeByte(RECORD_REPLY_TYPE));
        reply.writeTo(output);
      }
      case RaiseSessionGeneration(long generation) ->
          output.writeByte(RAISE_SESSION_GENERATION_TYPE).writeLong(generation);
      case SetSuccessorWait(long waitNs) ->
          output.writeByte(SET_SUCCESSOR_WAIT_TYPE).writeLong(waitNs);
    }
  }

  /** Returns an upper bound on the number of bytes that {@link #writeTo} writes. */
  default int getMaxEncodedBytes() {
    return MAX_OVERHEAD_BYTES
        + switch (this) {
          case SetRow(KeyValue row) -> row.getEncodedBytes();
          case RecordReply(_, WriteReply reply) -> reply.body().length;
          default -> 0;
        };
  }
}
