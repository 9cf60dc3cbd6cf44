package dev.pulsecache.store.state;

import dev.pulsecache.protocol.origin.OriginRecord;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.WriteId;
import io.netty.buffer.ByteBuf;

/**
 * One change to the replicated state. Log entries and snapshots are both sequences of commands.
 * Commands hold effects, not requests, so followers run no application code.
 */
public sealed interface Command {
  byte SET_ROW_TYPE = 1;
  byte RECORD_REPLY_TYPE = 2;
  byte RAISE_SESSION_GENERATION_TYPE = 3;

  /** Written only by version 1 of the disk format, which did not register links. */
  byte SET_SUCCESSOR_WAIT_TYPE = 4;

  byte UPDATE_ORIGIN_TYPE = 5;

  /** An upper bound on the encoded size of a command, apart from keys, values and reply bodies. */
  int MAX_OVERHEAD_BYTES = 80;

  /** Replaces or deletes a row. */
  record SetRow(KeyValue row) implements Command {}

  /** Marks a write as applied. */
  record RecordReply(WriteId id, WriteReply reply) implements Command {}

  /** Restores {@link SessionTable}'s generation from a snapshot. */
  record RaiseSessionGeneration(long generation) implements Command {}

  /** Changes what a leader passes on to its successors (R10). */
  record UpdateOrigin(OriginRecord record) implements Command {}

  static Command readFrom(ByteBuf input) {
    byte type = input.readByte();
    return switch (type) {
      case SET_ROW_TYPE -> new SetRow(KeyValue.readFrom(input));
      case RECORD_REPLY_TYPE ->
          new RecordReply(WriteId.readFrom(input), WriteReply.readFrom(input));
      case RAISE_SESSION_GENERATION_TYPE -> new RaiseSessionGeneration(input.readLong());
      case SET_SUCCESSOR_WAIT_TYPE -> new UpdateOrigin(OriginRecordCodec.readSuccessorWait(input));
      case UPDATE_ORIGIN_TYPE -> new UpdateOrigin(OriginRecordCodec.readRecord(input));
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
      case UpdateOrigin(OriginRecord record) ->
          OriginRecordCodec.writeRecord(record, output.writeByte(UPDATE_ORIGIN_TYPE));
    }
  }

  /** Returns an upper bound on the number of bytes that {@link #writeTo} writes. */
  default int getMaxEncodedBytes() {
    return MAX_OVERHEAD_BYTES
        + switch (this) {
          case SetRow(KeyValue row) -> row.getEncodedBytes();
          case RecordReply(_, WriteReply reply) -> reply.body().length;
          case UpdateOrigin(OriginRecord record) ->
              Long.BYTES * (record.addedLinkIds().length + record.removedLinkIds().length);
          default -> 0;
        };
  }
}
