package dev.pulsecache.store;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.internal.RowSchema;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.InitialValueFunction;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.StoreLimits;
import dev.pulsecache.store.client.WriteId;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.client.WriteRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes the replies and the net effect of one batch of writes, without changing the state. No
 * other batch may touch the same keys until this one's outcome is known. A retry has the keys of
 * its original, so the original is either in this batch or already in the session table.
 */
final class BatchEvaluator {
  static final String ROW_LIMIT_MESSAGE = "the shard's rows exceed";

  private static final byte[] NO_BYTES = new byte[0];
  private static final WriteReply EXPECTATION_FAILED = new WriteReply(Status.NOT_FOUND, NO_BYTES);

  private final ShardState state;
  private final ApplicationRegistry registry;
  private final long maxRowHeapBytes;
  private final PendingRows.Reservation reservation;
  private final BiConsumer<String, RowKey> functionListener;
  private final Map<RowKey, KeyValue> batchRows = new HashMap<>();
  private final Map<WriteId, WriteReply> replies = new LinkedHashMap<>();
  private final Map<String, RowSchema> schemas = new HashMap<>();
  private long evaluatedBytes;

  /**
   * {@code functionListener} receives each function's name and key before its call, and may throw.
   */
  BatchEvaluator(
      ShardState state,
      ApplicationRegistry registry,
      long maxRowHeapBytes,
      PendingRows.Reservation reservation,
      BiConsumer<String, RowKey> functionListener) {
    this.reservation = reservation;
    this.functionListener = functionListener;
    this.maxRowHeapBytes = maxRowHeapBytes;
    this.state = state;
    this.registry = registry;
  }

  /** Returns the reply to a write that must not be evaluated again, or null. Event loop only. */
  @Nullable WriteReply findRecordedReply(WriteId id) {
    WriteReply reply = state.sessions.findReply(id);
    if (reply == null && state.sessions.isExpired(id)) {
      return new WriteReply(
          Status.SESSION_EXPIRED,
          ByteBuffer.allocate(Long.BYTES).putLong(state.sessions.getGeneration()).array());
    }
    return reply;
  }

  /** Returns the reply to send once the batch is committed, for a write that has none recorded. */
  WriteReply evaluateWrite(WriteRequest request) {
    WriteReply reply = replies.get(request.id());
    if (reply != null) {
      return reply;
    }
    Map<RowKey, KeyValue> writeRows = new HashMap<>();
    try {
      reply = applyOperations(request.operations(), writeRows);
    } catch (Throwable e) {
      return recordReply(request.id(), FunctionFailures.describeFailure(e));
    }
    if (reply.status() == Status.OK) {
      batchRows.putAll(writeRows);
    }
    return recordReply(request.id(), reply);
  }

  /** Returns {@code reply}. Unless a failure is recorded too, a delayed duplicate could succeed. */
  WriteReply recordReply(WriteId id, WriteReply reply) {
    replies.put(id, reply);
    evaluatedBytes += Command.MAX_OVERHEAD_BYTES + reply.body().length;
    return reply;
  }

  void addLayoutRow(KeyValue row) {
    batchRows.put(new RowKey(row.key()), row);
  }

  private WriteReply applyOperations(
      List<WriteOperation> operations, Map<RowKey, KeyValue> writeRows) {
    long writeBytes = 0;
    long requestBytes = 0;
    long growthBytes = 0;
    byte[] result = NO_BYTES;
    for (WriteOperation operation : operations) {
      KeyValue row = operation.operand();
      var key = new RowKey(row.key());
      requestBytes += row.getEncodedBytes();
      if (operation instanceof WriteOperation.Expect) {
        if (!Arrays.equals(row.value(), readValue(key, writeRows))) {
          return EXPECTATION_FAILED;
        }
        continue;
      }
      if (operation instanceof WriteOperation.Apply apply) {
        UpdateFunction<?, ?, ?> function = registry.findUpdateFunction(apply.functionName());
        if (function == null) {
          return WriteReply.createError(
              Status.FAILED,
              "update function %s is not registered; see Registry.addUpdateFunction"
                  .formatted(apply.functionName()));
        }
        byte[] current = readValue(key, writeRows);
        functionListener.accept(function.name(), key);
        Update<byte[], byte[]> update =
            function.applyEncoded(current, requireNonNull(row.value(), "argument"));
        row = new KeyValue(row.key(), update.value());
        result = update.result();
        StoreLimits.checkSize("result length in bytes", result.length, StoreLimits.MAX_VALUE_BYTES);
      }
      if (operation instanceof WriteOperation.Put put
          && put.schema() != null
          && row.value() != null) {
        RowSchema schema = schemas.computeIfAbsent(put.schema(), RowSchema::parse);
        row =
            new KeyValue(
                row.key(), schema.mergeUnknownFields(readValue(key, writeRows), row.value()));
      }
      var _ = ExternalBlocks.getBlockedKeys(row); // Rejects a malformed block.
      long rowGrowthBytes = state.rows.computeGrowthBytes(row);
      growthBytes += rowGrowthBytes;
      if (rowGrowthBytes > 0
          && state.rows.getHeapBytes() + reservation.getTotalGrowthBytes() > maxRowHeapBytes
          && !ShardLayout.isLayoutKey(row.key())) {
        return WriteReply.createError(
            Status.OVERLOADED,
            "%s %d bytes; delete rows or raise the replicas' -Xmx"
                .formatted(ROW_LIMIT_MESSAGE, maxRowHeapBytes));
      }
      writeRows.put(key, row);
      writeBytes += row.getEncodedBytes();
      StoreLimits.checkSize("written length in bytes", writeBytes, StoreLimits.MAX_WRITE_BYTES);
    }
    if (!reservation.tryAdd(Math.max(0, writeBytes + result.length - requestBytes), growthBytes)) {
      return WritePipeline.QUEUE_FULL;
    }
    evaluatedBytes += writeBytes;
    return new WriteReply(Status.OK, result);
  }

  /** Returns whether the evaluation of {@code operation} needs the row's current value. */
  static boolean readsRow(WriteOperation operation) {
    return !(operation instanceof WriteOperation.Put put)
        || (put.schema() != null && put.operand().value() != null);
  }

  private byte @Nullable [] readValue(RowKey key, Map<RowKey, KeyValue> writeRows) {
    KeyValue written = writeRows.getOrDefault(key, batchRows.get(key));
    byte[] value = written != null ? written.value() : state.rows.getValue(key.bytes());
    if (value != null) {
      return value;
    }
    InitialValueFunction function = registry.findInitialValueFunction(key.bytes());
    if (function == null) {
      return null;
    }
    functionListener.accept(function.name(), key);
    return function.computeValue(key.bytes());
  }

  /** Returns the total size of the rows and replies produced so far. */
  long getEvaluatedBytes() {
    return evaluatedBytes;
  }

  /** Returns the final value of each row that differs from the applied state. */
  List<KeyValue> getChangedRows() {
    return batchRows.values().stream()
        .filter(row -> !Arrays.equals(row.value(), state.rows.getValue(row.key())))
        .toList();
  }

  /** Returns the commands that commit the batch, given the result of {@link #getChangedRows}. */
  List<Command> createCommands(List<KeyValue> changedRows) {
    List<Command> commands = new ArrayList<>(changedRows.size() + replies.size());
    changedRows.forEach(row -> commands.add(new Command.SetRow(row)));
    replies.forEach((id, reply) -> commands.add(new Command.RecordReply(id, reply)));
    return commands;
  }
}
