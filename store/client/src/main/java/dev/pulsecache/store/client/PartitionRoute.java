package dev.pulsecache.store.client;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.call.Peer;
import dev.pulsecache.runtime.call.Route;
import dev.pulsecache.store.client.StoreClient.ShardTarget;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends a call to the shard that owns its partition, through that shard's own route. Event loop
 * only.
 *
 * <p>A call leaves a shard only when that shard names a later owner in its answer. For a write, the
 * shard has then recorded that answer, so no attempt applies there, and the write can take a new
 * id. A call that was routed by the map of another store also starts again, unless it may have had
 * an effect.
 */
final class PartitionRoute implements Route {
  private static final long MIN_RETRY_DELAY_NS = 2_000_000;
  private static final long MAX_RETRY_DELAY_NS = 64_000_000;

  private final StoreClient client;
  private final Function<Shard, String> endpoint;
  private final CallExtent extent;
  private final RequestKind kind;
  private ShardTarget target;
  private Route route;
  private int rangeVersion;
  private int mapGeneration;
  private boolean isWriteInDoubt;
  private boolean isOwnerListed = true;
  private long retryDelayNs;

  /** See {@link UnstampedWrite#refusal}; null unless the last attempt had one. */
  private @Nullable String stampRefusal;

  private boolean isRefused;

  PartitionRoute(
      StoreClient client,
      ShardTarget target,
      Function<Shard, String> endpoint,
      CallExtent extent,
      RequestKind kind) {
    this.client = client;
    this.endpoint = endpoint;
    this.extent = extent;
    this.kind = kind;
    this.target = target;
    this.route = selectShard();
  }

  private Route selectShard() {
    mapGeneration = client.getMapGeneration();
    if (extent instanceof CallExtent.Partition(int partition, _)) {
      PartitionRange range = client.getMap().findRange(partition);
      rangeVersion = range.version();
      target = client.getTarget(range.shardIndex());
      isOwnerListed = target.shard().getIndex() == range.shardIndex();
    }
    return target.router().createRoute(0, kind);
  }

  @Override
  public CallKey prepareAttempt(CallKey key, boolean isEarlierAttemptInDoubt) {
    isWriteInDoubt = kind == RequestKind.WRITE && isEarlierAttemptInDoubt;
    boolean isProbe = kind == RequestKind.READ_UNCACHED && key.getArgument().length == 0;
    byte[] argument =
        isProbe
            ? key.getArgument()
            : new RoutedArgument(extent, rangeVersion, selectFormat(key.getArgument())).encode();
    return route.prepareAttempt(
        new CallKey(endpoint.apply(target.shard()), argument), isEarlierAttemptInDoubt);
  }

  private byte[] selectFormat(byte[] argument) {
    stampRefusal = null;
    if (kind != RequestKind.WRITE || keepsStamps()) {
      return argument;
    }
    UnstampedWrite write = UnstampedWrite.convertMessage(argument);
    stampRefusal = write.refusal();
    return write.message();
  }

  private boolean keepsStamps() {
    return client.getClusterVersion().isAtLeast(ClusterVersion.V2);
  }

  @Override
  public long handleFailedResponse(Peer peer, Status status, byte[] body) {
    if (stampRefusal != null && status == Status.INVALID_REQUEST) {
      isRefused = !keepsStamps();
      return 0;
    }
    long delayNs = route.handleFailedResponse(peer, status, body);
    if (status != Status.WRONG_SHARD) {
      return delayNs;
    }
    if (body.length > 0) {
      MapUpdate update = MapUpdate.decode(body);
      client.applyMapUpdate(update);
      boolean isMapDiscarded = mapGeneration != client.getMapGeneration();
      if (update.ranges().stream().anyMatch(this::isRedirect)
          || (isMapDiscarded && extent instanceof CallExtent.Partition && !isWriteInDoubt)) {
        route.handleCompletion();
        route = selectShard();
        return isMapDiscarded ? MIN_RETRY_DELAY_NS : 0;
      }
      if (isMapDiscarded
          || !isOwnerListed
          || (extent instanceof CallExtent.WholeShard(long ownershipHash)
              && ownershipHash != client.getMap().getOwnershipHash(target.shard().getIndex()))) {
        return NO_RETRY;
      }
    }
    retryDelayNs = Math.clamp(2 * retryDelayNs, MIN_RETRY_DELAY_NS, MAX_RETRY_DELAY_NS);
    return retryDelayNs;
  }

  private boolean isRedirect(PartitionRange range) {
    return extent instanceof CallExtent.Partition(int partition, _)
        && range.contains(partition)
        && range.version() > rangeVersion;
  }

  @Override
  public boolean tryDeferAttempt(DeferredCall call) {
    if (isRefused) {
      call.complete(Failures.create(Status.UNAVAILABLE, requireNonNull(stampRefusal)));
      return true;
    }
    return route.tryDeferAttempt(call);
  }

  @Override
  public @Nullable Peer selectPeer() {
    return route.selectPeer();
  }

  @Override
  public long handleLinkFailure(Peer peer, boolean wasSent) {
    return route.handleLinkFailure(peer, wasSent);
  }

  @Override
  public boolean shouldRetryStalled(Peer peer) {
    return route.shouldRetryStalled(peer);
  }

  @Override
  public void handleAnswer(Peer peer) {
    route.handleAnswer(peer);
  }

  @Override
  public void handleCompletion() {
    route.handleCompletion();
  }
}
