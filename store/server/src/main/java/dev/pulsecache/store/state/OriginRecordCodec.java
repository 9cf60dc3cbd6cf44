package dev.pulsecache.store.state;

import dev.pulsecache.protocol.StorePosition;
import dev.pulsecache.protocol.origin.OriginRecord;
import dev.pulsecache.transport.FieldCodec;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** The form of an {@link OriginRecord} in log entries and snapshots. */
final class OriginRecordCodec {
  private OriginRecordCodec() {}

  static void writeRecord(OriginRecord record, ByteBuf output) {
    output
        .writeLong(record.position().termId())
        .writeLong(record.position().changeCount())
        .writeLong(record.valueVersion())
        .writeLong(record.successorWaitNs());
    writeIds(record.addedLinkIds(), output);
    writeIds(record.removedLinkIds(), output);
  }

  static OriginRecord readRecord(ByteBuf input) {
    return new OriginRecord(
        new StorePosition(input.readLong(), input.readLong()),
        input.readLong(),
        input.readLong(),
        readIds(input),
        readIds(input));
  }

  /**
   * Converts a version 1 wait into a link that no holder retires, so that the whole wait applies.
   */
  static OriginRecord readSuccessorWait(ByteBuf input) {
    return new OriginRecord(
        new StorePosition(0, 0), 0, input.readLong(), new long[] {0}, new long[0]);
  }

  private static void writeIds(long[] ids, ByteBuf output) {
    FieldCodec.writeList(
        output, Arrays.stream(ids).boxed().toList(), (id, list) -> list.writeLong(id));
  }

  private static long[] readIds(ByteBuf input) {
    return FieldCodec.readList(input, ByteBuf::readLong).stream()
        .mapToLong(Long::longValue)
        .toArray();
  }
}
