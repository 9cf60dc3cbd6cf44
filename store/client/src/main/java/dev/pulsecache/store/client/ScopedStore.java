package dev.pulsecache.store.client;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Page;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.Scan;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.internal.EncodedUpdates;
import dev.pulsecache.api.internal.JsonCodec;
import dev.pulsecache.api.internal.UpdateCaller;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.call.CallScope;
import dev.pulsecache.runtime.call.ResponseDecoder;
import dev.pulsecache.store.client.StoreClient.ShardTarget;
import dev.pulsecache.transport.WireLimits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** Translates one handler run's store operations into calls of its scope. Thread-safe. */
final class ScopedStore implements StoreWriter {
  final StoreClient client;
  final RowReads reads = new RowReads();
  private final CallScope scope;
  private final WriteSequencer sequencer;

  ScopedStore(StoreClient client, CallScope scope) {
    this.client = client;
    this.scope = scope;
    this.sequencer = new WriteSequencer(this, scope);
  }

  @Override
  public <V> CallFuture<Optional<V>> getAsync(Key<V> key) {
    Codec<V> codec = key.getTable().getCodec();
    return startGet(
        key,
        scope.allowsWrites() && JsonCodec.findSchema(codec) != null
            ? new RecordingDecoder<>(key, reads)
            : new ValueDecoder<>(codec));
  }

  private <V> CallFuture<Optional<V>> startGet(Key<?> key, ResponseDecoder<Optional<V>> decoder) {
    byte[] bytes = key.toBytes();
    CallExtent.Partition extent = computeExtent(key.getTable(), bytes);
    ShardTarget target = findTarget(extent);
    return scope.startRead(
        target.get(), target.shard().createGetCall(bytes), extent.encode(), decoder);
  }

  private CallExtent.Partition computeExtent(Table<?> table, byte[] key) {
    int partCount = table.getPartitionPartCount();
    return new CallExtent.Partition(client.getMap().computePartition(key, partCount), partCount);
  }

  private ShardTarget findTarget(CallExtent.Partition extent) {
    return client.getTarget(client.getMap().findRange(extent.partition()).shardIndex());
  }

  @Override
  public <V> List<Optional<V>> getAll(Collection<Key<V>> keys) {
    return scope.joinAll(keys.stream().map(this::getAsync).toList());
  }

  @Override
  public <V> CallFuture<List<Row<V>>> scanAsync(Key<V> prefix) {
    CallFuture<Page<V>> page = startScans(prefix, Scans.createRequest(prefix));
    return () -> page.join().rows();
  }

  @Override
  public <V> CallFuture<Page<V>> scanPageAsync(Scan<V> scan) {
    return startScans(scan.prefix(), Scans.createRequest(scan));
  }

  private <V> CallFuture<Page<V>> startScans(Key<V> prefix, ScanRequest request) {
    if (!prefix.isWithinOnePartition()) {
      CallFuture<List<ScanAnswer>> answers = startShardScans(request);
      return decodeOnJoin(prefix, request, answers);
    }
    CallExtent.Partition extent = computeExtent(prefix.getTable(), prefix.toBytes());
    CallFuture<ScanAnswer> answer = startScan(findTarget(extent), extent, request);
    return decodeOnJoin(prefix, request, () -> scope.joinAll(List.of(answer)));
  }

  private <V> CallFuture<Page<V>> decodeOnJoin(
      Key<V> prefix, ScanRequest request, CallFuture<List<ScanAnswer>> answers) {
    var isCharged = new AtomicBoolean();
    return () -> {
      List<ScanAnswer> shardAnswers = answers.join();
      Page<V> page =
          Scans.mergeAnswers(
              prefix, request, shardAnswers, row -> decodeRow(prefix.getTable(), row));
      if (!isCharged.get()) {
        scope
            .getMemory()
            .chargePage(prefix.getTable().getName(), page, WireLimits.MAX_PAYLOAD_BYTES);
      }
      isCharged.set(true);
      return page;
    };
  }

  private <V> Row<V> decodeRow(Table<V> table, KeyValue stored) {
    byte[] bytes = requireNonNull(stored.value());
    var row = new Row<>(Key.decode(table, stored.key()), table.getCodec().decode(bytes));
    if (scope.allowsWrites() && JsonCodec.findSchema(table.getCodec()) != null) {
      reads.recordRow(row.key(), bytes, row.value());
    }
    return row;
  }

  /**
   * Each shard answers only if it owns exactly what one version of the map says, so the answers
   * cover every partition once. Otherwise the map is corrected, and all scans start again.
   */
  private CallFuture<List<ScanAnswer>> startShardScans(ScanRequest request) {
    PartitionMap map = client.getMap();
    List<CallFuture<ScanAnswer>> answers = new ArrayList<>();
    for (int shardIndex : map.listOwners()) {
      long hash = map.getOwnershipHash(shardIndex);
      answers.add(
          startScan(
              client.getTarget(shardIndex),
              new CallExtent.WholeShard(hash),
              request.withOwnershipHash(hash)));
    }
    return () -> {
      try {
        return scope.joinAll(answers);
      } catch (ServiceException e) {
        if (map.equals(client.getMap())) {
          throw e;
        }
        return startShardScans(request).join();
      }
    };
  }

  CallFuture<ScanAnswer> startScan(ShardTarget target, CallExtent extent, ScanRequest request) {
    return scope.startRead(
        target.scan(), target.shard().createScanCall(request), extent.encode(), new ScanDecoder());
  }

  @Override
  public <V, A, R> CallFuture<R> updateAsync(
      Key<V> key, UpdateFunction<V, A, R> function, A argument) {
    List<Batch.Operation> operations =
        addBuild(
            reads.protectUnseenFields(new Batch().update(key, function, argument).getOperations()));
    List<WriteOperation> encoded = List.of(encodeOperation(operations.getFirst()));
    return sequencer.startWrite(
        operations,
        () -> startWrite(key, encoded, Map.of(), body -> decodeResult(key, function, body)),
        null);
  }

  /** A function may return its row, for the handler to put elsewhere. */
  private <V, R> R decodeResult(Key<V> key, UpdateFunction<V, ?, R> function, byte[] body) {
    if (!EncodedUpdates.returnsRowType(function)) {
      return JsonCodec.decodeResponse(function.resultCodec(), body);
    }
    R result = function.resultCodec().decode(body);
    @SuppressWarnings("unchecked") // R is V.
    V row = (V) result;
    reads.recordResult(key, body, row);
    return result;
  }

  @Override
  public CallFuture<Boolean> commitAsync(Batch batch) {
    List<Batch.Operation> operations =
        addBuild(
            reads.protectUnseenFields(ValueExpectations.removeSatisfied(batch.getOperations())));
    if (operations.isEmpty()) {
      return () -> true;
    }
    if (operations.stream().noneMatch(RetriedCommit::testsRow)) {
      return sequencer.startWrite(operations, () -> sendCommit(operations), null);
    }
    var commit = new RetriedCommit(this, operations);
    CallFuture<Boolean> outcome = sequencer.startWrite(operations, commit::sendAttempt, commit);
    return () -> {
      boolean isApplied = outcome.join();
      if (!isApplied) {
        reads.cancelDeletes(operations);
      }
      return isApplied;
    };
  }

  private List<Batch.Operation> addBuild(List<Batch.Operation> operations) {
    return operations.stream().map(this::addBuild).toList();
  }

  private Batch.Operation addBuild(Batch.Operation operation) {
    if (operation instanceof Batch.Put put && putsOpenContent(put)) {
      ApplicationBuild build = client.findBuild();
      return build == null
          ? put
          : new Batch.Put(put.key(), put.value(), put.writer().withBuild(build.getRowBuild()));
    }
    if (operation instanceof Batch.Apply apply && apply.caller() != null) {
      // Only the store sees whether the new row is JSON, and so needs a registered build.
      ApplicationBuild build = client.findBuild();
      return apply.withCaller(
          build == null
              ? null
              : new UpdateCaller(apply.caller().functionHash(), build.findRowBuild()));
    }
    return operation;
  }

  private static boolean putsOpenContent(Batch.Operation operation) {
    Table<?> table = operation.key().getTable();
    return operation instanceof Batch.Put(_, byte[] value, _, _)
        && value != null
        && table.getRowType().hasOpenContent(value)
        && !ReservedTables.isReserved(table.getName());
  }

  CallFuture<Boolean> sendCommit(List<Batch.Operation> operations) {
    Key<?> firstKey = operations.getFirst().key();
    Map<String, Integer> partCounts = new HashMap<>();
    for (Batch.Operation operation : operations) {
      Table<?> table = operation.key().getTable();
      if (!table.getName().equals(firstKey.getTable().getName())) {
        partCounts.put(table.getName(), table.getPartitionPartCount());
      }
    }
    return startWrite(
        firstKey,
        operations.stream().map(ScopedStore::encodeOperation).toList(),
        partCounts,
        new CommitDecoder());
  }

  CallFuture<Optional<byte[]>> startEncodedGet(Key<?> key) {
    return startGet(key, new StoredRowDecoder());
  }

  private <R> CallFuture<R> startWrite(
      Key<?> key,
      List<WriteOperation> operations,
      Map<String, Integer> partCounts,
      ResponseDecoder<R> decoder) {
    CallExtent.Partition extent = computeExtent(key.getTable(), key.toBytes());
    ShardTarget target = findTarget(extent);
    return scope.startWrite(
        target.write(),
        target.shard().createWriteCall(operations, partCounts),
        extent.encode(),
        decoder);
  }

  CallFuture<Boolean> startUncheckedCommit(ShardTarget target, List<WriteOperation> operations) {
    return scope.startWrite(
        target.write(),
        target.shard().createWriteCall(operations, Map.of()),
        new CallExtent.Unchecked().encode(),
        new CommitDecoder());
  }

  private static WriteOperation encodeOperation(Batch.Operation operation) {
    checkTableName(operation);
    byte[] key = operation.key().toBytes();
    return switch (operation) {
      case Batch.Expect expect -> new WriteOperation.Expect(new KeyValue(key, expect.value()));
      case Batch.Put put -> new WriteOperation.Put(new KeyValue(key, put.value()), put.writer());
      case Batch.Apply apply ->
          new WriteOperation.Apply(
              new KeyValue(key, apply.argument()),
              apply.functionName(),
              apply.argumentFingerprint(),
              apply.functionTableName().equals(apply.key().getTable().getName())
                  ? null
                  : apply.functionTableName(),
              apply.caller(),
              apply.mustKeepRow());
    };
  }

  /** Backups omit reserved tables. Rows of earlier releases can still be read and deleted. */
  private static void checkTableName(Batch.Operation operation) {
    boolean storesValue =
        operation instanceof Batch.Apply
            || (operation instanceof Batch.Put put && put.value() != null);
    if (storesValue) {
      ReservedTables.checkWritable(operation.key().getTable());
    }
  }

  private record ValueDecoder<V>(Codec<V> codec) implements ResponseDecoder<Optional<V>> {
    @Override
    public Optional<V> decode(byte[] body) {
      return Optional.of(codec.decode(body));
    }

    @Override
    public Optional<V> decodeNotFound(byte[] body) {
      return Optional.empty();
    }

    @Override
    public boolean isShareable(Optional<V> value) {
      return value.map(codec::isShareable).orElse(true);
    }
  }

  /** Shares no value, because each run must compare the row's bytes with what it decodes. */
  private record RecordingDecoder<V>(Key<V> key, RowReads reads)
      implements ResponseDecoder<Optional<V>> {
    @Override
    public Optional<V> decode(byte[] body) {
      V value = key.getTable().getCodec().decode(body);
      reads.recordRow(key, body, value);
      return Optional.of(value);
    }

    @Override
    public Optional<V> decodeNotFound(byte[] body) {
      return Optional.empty();
    }
  }

  /** For {@link RetriedCommit}, which keeps a row only as an expectation of its next attempt. */
  private record StoredRowDecoder() implements ResponseDecoder<Optional<byte[]>> {
    @Override
    public Optional<byte[]> decode(byte[] body) {
      return Optional.of(body.clone());
    }

    @Override
    public Optional<byte[]> decodeNotFound(byte[] body) {
      return Optional.empty();
    }

    @Override
    public boolean isIntermediate() {
      return true;
    }
  }

  private record ScanDecoder() implements ResponseDecoder<ScanAnswer> {
    @Override
    public ScanAnswer decode(byte[] body) {
      return ScanAnswer.decode(body);
    }

    @Override
    public boolean isIntermediate() {
      return true;
    }
  }

  private record CommitDecoder() implements ResponseDecoder<Boolean> {
    @Override
    public Boolean decode(byte[] body) {
      return true;
    }

    @Override
    public Boolean decodeNotFound(byte[] body) {
      return false;
    }

    /** {@code NOT_FOUND} reports a failed expectation, so no operation was applied. */
    @Override
    public boolean mayHaveEffect(Status status) {
      return status != Status.NOT_FOUND && ResponseDecoder.super.mayHaveEffect(status);
    }
  }
}
