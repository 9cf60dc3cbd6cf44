package dev.pulsecache.store.write;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.internal.EncodedUpdates;
import dev.pulsecache.api.internal.RowStamp;
import dev.pulsecache.api.internal.RowWriter;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.HeapBytes;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.InitialValueFunction;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.StoreLimits;
import dev.pulsecache.store.client.WriteId;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.client.WriteRequest;
import dev.pulsecache.store.state.Command;
import dev.pulsecache.store.state.ExternalBlocks;
import dev.pulsecache.store.state.RowKey;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.ShardState;
import dev.pulsecache.store.state.WriteReply;
import dev.pulsecache.store.term.FunctionFailures;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the replies and the net effect of one batch of writes, without changing the state. No
 * other batch may touch the same keys until this one's outcome is known. A retry has the keys of
 * its original, so the original is either in this batch or already in the session table.
 */
public final class BatchEvaluator {
  public static final String ROW_LIMIT_MESSAGE = "the shard's rows exceed";

  private static final byte[] NO_BYTES = new byte[0];
  private static final WriteReply EXPECTATION_FAILED = new WriteReply(Status.NOT_FOUND, NO_BYTES);

  private final ShardState state;
  private final ApplicationRegistry registry;
  private final boolean keepsStamps;

  /** A client of an earlier release does not tell that it uses a function of another table. */
  private final boolean checksFunctionTables;

  private final long maxRowHeapBytes;
  private final PendingRows.Reservation reservation;
  private final BiConsumer<String, RowKey> functionListener;
  private final Map<RowKey, KeyValue> batchRows = new HashMap<>();
  private final Map<WriteId, WriteReply> replies = new LinkedHashMap<>();
  private long evaluatedBytes;

  /**
   * {@code functionListener} receives each function's name and key before its call, and may throw.
   */
  public BatchEvaluator(
      ShardState state,
      ApplicationRegistry registry,
      ClusterVersion clusterVersion,
      long maxRowHeapBytes,
      PendingRows.Reservation reservation,
      BiConsumer<String, RowKey> functionListener) {
    this.reservation = reservation;
    this.functionListener = functionListener;
    this.maxRowHeapBytes = maxRowHeapBytes;
    this.state = state;
    this.registry = registry;
    this.keepsStamps = clusterVersion.isAtLeast(ClusterVersion.V2);
    this.checksFunctionTables = clusterVersion.isAtLeast(ClusterVersion.V3);
  }

  /** Returns the reply to a write that must not be evaluated again, or null. Event loop only. */
  public @Nullable WriteReply findRecordedReply(WriteId id) {
    WriteReply reply = state.sessions.findReply(id);
    if (reply == null && state.sessions.isExpired(id)) {
      return new WriteReply(
          Status.SESSION_EXPIRED,
          ByteBuffer.allocate(Long.BYTES).putLong(state.sessions.getGeneration()).array());
    }
    return reply;
  }

  /** Returns the reply to send once the batch is committed, for a write that has none recorded. */
  public WriteReply evaluateWrite(WriteRequest request) {
    return evaluateWrite(request, () -> false);
  }

  /** Refuses the write if {@code isLate} returns true before one of its operations. */
  WriteReply evaluateWrite(WriteRequest request, BooleanSupplier isLate) {
    WriteReply reply = replies.get(request.id());
    if (reply != null) {
      return reply;
    }
    Map<RowKey, KeyValue> writeRows = new HashMap<>();
    try {
      reply = applyOperations(request.operations(), writeRows, isLate);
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
      List<WriteOperation> operations, Map<RowKey, KeyValue> writeRows, BooleanSupplier isLate) {
    long writeBytes = 0;
    long producedHeapBytes = 0;
    long growthBytes = 0;
    byte[] result = NO_BYTES;
    Map<RowKey, UpdateFunction<?, ?, ?>> updaters = new HashMap<>();
    for (WriteOperation operation : operations) {
      if (isLate.getAsBoolean()) {
        return WriteReply.createError(
            Status.UNAVAILABLE,
            "the deadline passed while the shard checked the stored rows; use smaller batches");
      }
      KeyValue row = operation.operand();
      var key = new RowKey(row.key());
      producedHeapBytes -= getHeapBytes(row);
      if (operation instanceof WriteOperation.Expect) {
        byte[] value = readValue(key, writeRows);
        if (!Arrays.equals(row.value(), value)) {
          UpdateFunction<?, ?, ?> updater = updaters.get(key);
          if (updater != null) {
            EncodedUpdates.checkMismatch(updater, value, row.value());
          }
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
        if (checksFunctionTables) {
          EncodedUpdates.checkTable(
              function,
              requireNonNullElse(apply.functionTableName(), Key.decodeTableName(row.key())));
        }
        Table<?> table = function.table();
        if (!keepsStamps && table.getVersion() > RowStamp.FIRST_VERSION) {
          return WriteReply.createError(
              Status.UNAVAILABLE,
              RowStamp.describeUnfinalizedStore(table.getName(), table.getVersion()));
        }
        checkInitialVersion(key, table.getVersion(), writeRows);
        byte[] current = readValue(key, writeRows);
        functionListener.accept(function.name(), key);
        EncodedUpdates.Outcome update =
            EncodedUpdates.applyFunction(
                function,
                readStamp(key, writeRows),
                current,
                requireNonNull(row.value(), "argument"),
                apply.argumentFingerprint(),
                apply.caller());
        if (apply.mustKeepRow() && update.value() == null) {
          throw EncodedUpdates.createDeleteConflict(function);
        }
        row = new KeyValue(row.key(), update.value(), keepsStamps ? update.stamp() : RowStamp.NONE);
        result = EncodedUpdates.markResult(function, update);
        updaters.put(key, function);
        StoreLimits.checkSize("result length in bytes", result.length, StoreLimits.MAX_VALUE_BYTES);
      } else {
        updaters.remove(key);
      }
      if (operation instanceof WriteOperation.Put(_, RowWriter writer) && writer != null) {
        row = applyPut(row, writer, writeRows);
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
      producedHeapBytes += getHeapBytes(row);
      StoreLimits.checkSize("written length in bytes", writeBytes, StoreLimits.MAX_WRITE_BYTES);
    }
    producedHeapBytes += HeapBytes.getArrayBytes(result.length);
    if (!reservation.tryAdd(Math.max(0, producedHeapBytes), growthBytes)) {
      return WritePipeline.QUEUE_FULL;
    }
    evaluatedBytes += writeBytes;
    return new WriteReply(Status.OK, result);
  }

  private static long getHeapBytes(KeyValue row) {
    return row.value() == null ? 0 : HeapBytes.getArrayBytes(row.value().length);
  }

  private KeyValue applyPut(KeyValue row, RowWriter writer, Map<RowKey, KeyValue> writeRows) {
    var key = new RowKey(row.key());
    if (row.value() != null && !writer.stamp().equals(RowStamp.NONE)) {
      checkInitialVersion(key, writer.stamp().version(), writeRows);
    }
    byte[] stored = null;
    if (mergesFields(row, writer)) {
      stored = readReplacedValue(key, writeRows);
    } else if (writer.parsesStoredRow()) {
      stored = readStoredValue(key, writeRows);
    }
    String tableName = Key.decodeTableName(row.key());
    RowStamp storedStamp = readStamp(key, writeRows);
    byte[] value = writer.replaceValue(tableName, storedStamp, stored, row.value());
    return new KeyValue(
        row.key(),
        value,
        value == null ? RowStamp.NONE : writer.computeStamp(tableName, storedStamp, stored, value));
  }

  /** Refuses to replace an initial value of a later version, as if that version had written it. */
  private void checkInitialVersion(RowKey key, int version, Map<RowKey, KeyValue> writeRows) {
    InitialValueFunction function = registry.findInitialValueFunction(key.bytes());
    if (function != null
        && function.getTableVersion() > version
        && readStoredValue(key, writeRows) == null) {
      new RowStamp(version, 0)
          .checkVersion(
              new RowStamp(function.getTableVersion(), 0), Key.decodeTableName(key.bytes()));
    }
  }

  private static boolean mergesFields(KeyValue row, @Nullable RowWriter writer) {
    return row.value() != null && writer != null && writer.schema() != null;
  }

  /** Returns whether the evaluation of {@code operation} needs an absent row's initial value. */
  static boolean readsRow(WriteOperation operation) {
    return !(operation instanceof WriteOperation.Put put)
        || mergesFields(put.operand(), put.writer());
  }

  private RowStamp readStamp(RowKey key, Map<RowKey, KeyValue> writeRows) {
    KeyValue written = writeRows.getOrDefault(key, batchRows.get(key));
    return written != null ? written.stamp() : state.rows.getStamp(key.bytes());
  }

  private byte @Nullable [] readStoredValue(RowKey key, Map<RowKey, KeyValue> writeRows) {
    KeyValue written = writeRows.getOrDefault(key, batchRows.get(key));
    return written != null ? written.value() : state.rows.getValue(key.bytes());
  }

  /** A key for which the initial value function throws has no field to keep. */
  private byte @Nullable [] readReplacedValue(RowKey key, Map<RowKey, KeyValue> writeRows) {
    try {
      return readValue(key, writeRows);
    } catch (FunctionFailures.DisabledException e) {
      throw e;
    } catch (RuntimeException e) {
      return null;
    }
  }

  private byte @Nullable [] readValue(RowKey key, Map<RowKey, KeyValue> writeRows) {
    byte[] value = readStoredValue(key, writeRows);
    if (value != null) {
      return value;
    }
    InitialValueFunction function = registry.findInitialValueFunction(key.bytes());
    if (function == null) {
      return null;
    }
    functionListener.accept(function.getName(), key);
    return function.computeValue(key.bytes());
  }

  /** Returns the total size of the rows and replies produced so far. */
  long getEvaluatedBytes() {
    return evaluatedBytes;
  }

  /** Returns the final value of each row that differs from the applied state. */
  public List<KeyValue> getChangedRows() {
    return batchRows.values().stream()
        .filter(row -> !row.hasContentOf(state.rows.getRow(row.key())))
        .toList();
  }

  /** Returns the commands that commit the batch, given the result of {@link #getChangedRows}. */
  public List<Command> createCommands(List<KeyValue> changedRows) {
    List<Command> commands = new ArrayList<>(changedRows.size() + replies.size());
    changedRows.forEach(row -> commands.add(new Command.SetRow(row)));
    replies.forEach((id, reply) -> commands.add(new Command.RecordReply(id, reply)));
    return commands;
  }
}
