package dev.pulsecache.runtime.store;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Page;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.Scan;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.internal.JsonCodec;
import dev.pulsecache.api.internal.RowSchema;
import dev.pulsecache.runtime.call.CallScope;
import dev.pulsecache.runtime.call.ResponseDecoder;
import dev.pulsecache.runtime.store.StoreClient.ShardTarget;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Translates one handler run's store operations into calls of its scope. Thread-safe. */
final class ScopedStore implements StoreWriter {
  /** A shard's router needs no hash: every call goes to the leader. */
  private static final long NO_ROUTING_HASH = 0;

  final StoreClient client;

  private final CallScope scope;

  ScopedStore(StoreClient client, CallScope scope) {
    this.client = client;
    this.scope = scope;
  }

  @Override
  public <V> CallFuture<Optional<V>> getAsync(Key<V> key) {
    return startGet(key, key.getTable().getCodec());
  }

  private <V> CallFuture<Optional<V>> startGet(Key<?> key, Codec<V> codec) {
    ShardTarget target = client.getTarget(key);
    return scope.startRead(
        target.get(),
        target.shard().createGetCall(key.toBytes()),
        NO_ROUTING_HASH,
        new ValueDecoder<>(codec));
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
    List<CallFuture<ScanAnswer>> answers =
        client.getScanTargets(prefix).stream().map(target -> startScan(target, request)).toList();
    return () -> Scans.mergeAnswers(prefix, request, scope.joinAll(answers));
  }

  CallFuture<ScanAnswer> startScan(ShardTarget target, ScanRequest request) {
    return scope.startRead(
        target.scan(), target.shard().createScanCall(request), NO_ROUTING_HASH, ScanAnswer::decode);
  }

  @Override
  public <V, A, R> CallFuture<R> updateAsync(
      Key<V> key, UpdateFunction<V, A, R> function, A argument) {
    var operand = new KeyValue(key.toBytes(), function.argumentCodec().encode(argument));
    return startWrite(
        key,
        List.of(new WriteOperation.Apply(operand, function.name())),
        function.resultCodec()::decode);
  }

  @Override
  public CallFuture<Boolean> commitAsync(Batch batch) {
    List<Batch.Operation> operations = batch.getOperations();
    if (operations.isEmpty()) {
      return () -> true;
    }
    CallFuture<Boolean> attempt = startCommit(operations);
    if (operations.stream().noneMatch(ConditionalCommit::expectsValue)) {
      return attempt;
    }
    var commit = new ConditionalCommit(this, operations, attempt);
    scope.addDeferredCall(commit::finish);
    return commit;
  }

  CallFuture<Boolean> startCommit(List<Batch.Operation> operations) {
    return startWrite(
        operations.getFirst().key(),
        operations.stream().map(ScopedStore::encodeOperation).toList(),
        new CommitDecoder());
  }

  /** Returns the stored bytes of each key. */
  List<Optional<byte[]>> getAllEncoded(List<? extends Key<?>> keys) {
    return scope.joinAll(keys.stream().map(key -> startGet(key, Codec.bytes())).toList());
  }

  private <R> CallFuture<R> startWrite(
      Key<?> key, List<WriteOperation> operations, ResponseDecoder<R> decoder) {
    return startWrite(client.getTarget(key), operations, decoder);
  }

  <R> CallFuture<R> startWrite(
      ShardTarget target, List<WriteOperation> operations, ResponseDecoder<R> decoder) {
    return scope.startWrite(
        target.write(), target.shard().createWriteCall(operations), NO_ROUTING_HASH, decoder);
  }

  private static WriteOperation encodeOperation(Batch.Operation operation) {
    byte[] key = operation.key().toBytes();
    return switch (operation) {
      case Batch.Expect expect -> new WriteOperation.Expect(new KeyValue(key, expect.value()));
      case Batch.Put put -> {
        RowSchema schema = JsonCodec.findSchema(put.key().getTable().getCodec());
        yield new WriteOperation.Put(
            new KeyValue(key, put.value()), schema == null ? null : schema.toString());
      }
      case Batch.Apply apply ->
          new WriteOperation.Apply(new KeyValue(key, apply.argument()), apply.functionName());
    };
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

  private record CommitDecoder() implements ResponseDecoder<Boolean> {
    @Override
    public Boolean decode(byte[] body) {
      return true;
    }

    @Override
    public Boolean decodeNotFound(byte[] body) {
      return false;
    }
  }
}
