package dev.pulsecache.store.client;

import dev.pulsecache.api.internal.RowWriter;
import dev.pulsecache.transport.FieldCodec;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The argument of a call to a shard's write endpoint: operations that apply in order, atomically.
 *
 * <p>The response is {@code OK} with the result of the last update function if the write applied,
 * and {@code NOT_FOUND} if an expectation did not hold.
 *
 * @param partCounts the partition part count of each table other than that of the first operation
 */
public record WriteRequest(
    WriteId id, List<WriteOperation> operations, Map<String, Integer> partCounts) {
  /**
   * Among the part counts, a table's name with this prefix and an operation's index tell {@link
   * WriteOperation.Apply#functionTableName}. Earlier releases ignore such an entry.
   */
  private static final String FUNCTION_TABLE_PREFIX = "/";

  /** Likewise tells {@link WriteOperation.Apply#mustKeepRow}. */
  private static final String KEPT_ROW_NAME = FUNCTION_TABLE_PREFIX;

  public WriteRequest(WriteId id, List<WriteOperation> operations) {
    this(id, operations, Map.of());
  }

  public WriteRequest {
    checkOperationCount(operations);
  }

  public static WriteRequest decode(byte[] message) {
    return FieldCodec.decodeMessage(
        message,
        input -> {
          List<RowWriter> writers = new ArrayList<>();
          List<WriteOperation> operations =
              new ArrayList<>(
                  FieldCodec.readList(input, _ -> WriteOperation.readFrom(input, writers)));
          Map<String, Integer> partCounts = new HashMap<>();
          while (input.readableBytes() > WriteId.ENCODED_BYTES) {
            String name = FieldCodec.readString(input);
            int number = input.readInt();
            if (!name.startsWith(FUNCTION_TABLE_PREFIX)) {
              partCounts.put(name, number);
            } else if (operations.get(number) instanceof WriteOperation.Apply apply) {
              operations.set(
                  number,
                  name.equals(KEPT_ROW_NAME)
                      ? apply.withKeptRow()
                      : apply.withFunctionTable(name.substring(FUNCTION_TABLE_PREFIX.length())));
            }
          }
          return new WriteRequest(WriteId.readFrom(input), operations, partCounts);
        });
  }

  /** Decodes the result of {@link #encodeOperations}. The id is a placeholder. */
  static WriteRequest decodeOperations(byte[] message) {
    return decode(appendId(message, new WriteId(new SessionId(new UUID(0, 0), 0), 0, 0)));
  }

  /** Encodes all but the id, which is assigned later, on the event loop. */
  static byte[] encodeOperations(List<WriteOperation> operations, Map<String, Integer> partCounts) {
    checkOperationCount(operations);
    List<RowWriter> writers = new ArrayList<>();
    byte[] message =
        FieldCodec.encodeMessage(
            output -> {
              FieldCodec.writeList(
                  output, operations, (operation, _) -> operation.writeTo(output, writers));
              partCounts.forEach(
                  (table, partCount) -> {
                    FieldCodec.writeString(output, table);
                    output.writeInt(partCount);
                  });
              for (int index = 0; index < operations.size(); index++) {
                if (operations.get(index) instanceof WriteOperation.Apply apply
                    && apply.functionTableName() != null) {
                  FieldCodec.writeString(output, FUNCTION_TABLE_PREFIX + apply.functionTableName());
                  output.writeInt(index);
                }
                if (operations.get(index) instanceof WriteOperation.Apply apply
                    && apply.mustKeepRow()) {
                  FieldCodec.writeString(output, KEPT_ROW_NAME);
                  output.writeInt(index);
                }
              }
            });
    StoreLimits.checkSize(
        "write length in bytes",
        (long) RoutedArgument.HEADER_BYTES + message.length + WriteId.ENCODED_BYTES,
        StoreLimits.MAX_WRITE_BYTES);
    return message;
  }

  static byte[] appendId(byte[] encodedOperations, WriteId id) {
    byte[] message =
        Arrays.copyOf(encodedOperations, encodedOperations.length + WriteId.ENCODED_BYTES);
    id.writeTo(Unpooled.wrappedBuffer(message).writerIndex(encodedOperations.length));
    return message;
  }

  private static void checkOperationCount(List<WriteOperation> operations) {
    if (operations.isEmpty()) {
      throw new IllegalArgumentException("write has no operations");
    }
    StoreLimits.checkSize(
        "batch operation count", operations.size(), StoreLimits.MAX_BATCH_OPERATIONS);
  }
}
