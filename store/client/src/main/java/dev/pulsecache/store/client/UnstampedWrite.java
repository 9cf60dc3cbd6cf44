package dev.pulsecache.store.client;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.internal.RowStamp;
import dev.pulsecache.api.internal.RowWriter;
import dev.pulsecache.transport.FieldCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client sends in place of a write while its cluster version is 1: before the upgrade is
 * finalized, or before any replica has answered.
 *
 * @param message the encoded operations
 * @param refusal null unless the write needs stamps. Then {@code message} has no operation, so the
 *     leader refuses it, and its answer shows the store's cluster version.
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified.
record UnstampedWrite(byte[] message, @Nullable String refusal) {
  /** Converts the result of {@link WriteRequest#encodeOperations}. */
  static UnstampedWrite convertMessage(byte[] message) {
    WriteRequest request = WriteRequest.decodeOperations(message);
    for (WriteOperation operation : request.operations()) {
      if (operation instanceof WriteOperation.Put(KeyValue row, RowWriter writer)
          && writer != null
          && writer.stamp().version() > RowStamp.FIRST_VERSION) {
        return new UnstampedWrite(
            FieldCodec.encodeMessage(
                output -> FieldCodec.writeList(output, List.of(), (_, _) -> {})),
            RowStamp.describeUnfinalizedStore(
                Key.decodeTableName(row.key()), writer.stamp().version()));
      }
    }
    return new UnstampedWrite(
        WriteRequest.encodeOperations(
            request.operations().stream().map(WriteOperation::withoutWriterStamp).toList(),
            request.partCounts()),
        null);
  }
}
