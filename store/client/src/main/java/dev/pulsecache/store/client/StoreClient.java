package dev.pulsecache.store.client;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.runtime.NodeStore;
import dev.pulsecache.runtime.NodeStoreFactory;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.call.CallPolicy;
import dev.pulsecache.runtime.call.CallScope;
import dev.pulsecache.runtime.call.Callee;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.integration.ExternalReads;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One instance's client of the store. Thread-safe unless a method says otherwise. */
public final class StoreClient implements NodeStore {

  private final Caller caller;
  private final Clock clock;
  private final int initialShardCount;

  /** Includes shards that have left the cluster file, to which calls may still be in flight. */
  private final List<ShardTarget> targets = new CopyOnWriteArrayList<>();

  private volatile int listedShardCount;
  private volatile PartitionMap map;
  private volatile @Nullable ApplicationBuild build;
  private long mapStoreId;
  private int mapGeneration;

  /** The callees of one shard. */
  record ShardTarget(Shard shard, ShardRouter router, Callee get, Callee scan, Callee write) {}

  /** Gives every {@link ServiceNode} a client. */
  public static final class Provider implements NodeStoreFactory {
    @Override
    public NodeStore create(Caller caller, Clock clock, StoreConfig config) {
      return new StoreClient(caller, clock, config);
    }
  }

  private StoreClient(Caller caller, Clock clock, StoreConfig config) {
    this.caller = caller;
    this.clock = clock;
    this.initialShardCount = config.initialShardCount();
    this.map = PartitionMap.createInitial(initialShardCount);
    updateConfig(config);
  }

  private ShardTarget createTarget(ShardConfig config) {
    var shard = new Shard(config.index(), initialShardCount);
    return new ShardTarget(
        shard,
        new ShardRouter(caller, clock, shard, config.replicas()),
        addCallee(shard, Shard::getValueEndpoint),
        addCallee(shard, Shard::getScanEndpoint),
        addCallee(shard, Shard::getWriteEndpoint));
  }

  private Callee addCallee(Shard shard, Function<Shard, String> endpoint) {
    return caller.addCallee(
        endpoint.apply(shard),
        (routingHash, kind) ->
            new PartitionRoute(
                this,
                targets.get(shard.getIndex()),
                endpoint,
                CallExtent.decode(routingHash),
                kind));
  }

  @Override
  public StoreWriter createStore(CallScope scope) {
    if (targets.isEmpty()) {
      throw new IllegalStateException("the cluster has no store; set store.shards");
    }
    return new ScopedStore(this, scope);
  }

  public static StoreClient fromNode(ServiceNode node) {
    return (StoreClient) node.getStore();
  }

  /** Returns the client of the instance that runs the handler of {@code context}. */
  public static StoreClient fromContext(ReadContext context) {
    return ((ScopedStore) context.getStore()).client;
  }

  /** Returns the version whose formats this client may write. It is current after any answer. */
  public ClusterVersion getClusterVersion() {
    return caller.getClusterVersion();
  }

  CompletableFuture<Void> raiseClusterVersion(ClusterVersion version) {
    return caller.raiseClusterVersion(version);
  }

  /**
   * Returns the build {@code id} of {@code service}, which starts now, and begins to register it.
   */
  public ApplicationBuild createBuild(String service, String id) {
    var created = new ApplicationBuild(this, clock, service, id);
    created.startRegistration();
    return created;
  }

  /** The first write that needs {@code newBuild} waits for its registration. */
  public void setBuild(ApplicationBuild newBuild) {
    build = newBuild;
  }

  /** Returns null if the instance has no build, or if the store keeps none yet. */
  @Nullable ApplicationBuild findBuild() {
    ApplicationBuild current = build;
    if (current == null) {
      return null;
    }
    current.awaitRegistration(); // Its answer shows the cluster version.
    if (getClusterVersion() == ClusterVersion.OLDEST) {
      var _ = current.getRowBuild(); // Perhaps no replica has answered yet.
    }
    return getClusterVersion().isAtLeast(ClusterVersion.V3) ? current : null;
  }

  public ExternalReads getExternalReads() {
    return caller.getExternalReads();
  }

  /** Returns an uncached store for work outside a handler. Its calls share one deadline. */
  public StoreWriter createDetachedStore(long timeoutNs) {
    return createStore(createDetachedScope(timeoutNs));
  }

  /**
   * Like {@link #createDetachedStore}, for calls that are {@linkplain CallScope#markInternal
   * internal}.
   */
  StoreWriter createInternalStore(long timeoutNs) {
    CallScope scope = createDetachedScope(timeoutNs);
    scope.markInternal();
    return createStore(scope);
  }

  private CallScope createDetachedScope(long timeoutNs) {
    return new CallScope(
        caller, null, CallPolicy.createDetached(clock.getMonotonicNs() + timeoutNs));
  }

  @Override
  public void updateConfig(StoreConfig config) {
    for (ShardConfig shard : config.shards()) {
      if (shard.index() < targets.size()) {
        targets.get(shard.index()).router().updateReplicas(shard.replicas());
      } else {
        targets.add(createTarget(shard));
      }
    }
    listedShardCount = config.shards().size();
    caller.setShardCount(listedShardCount);
  }

  public List<ShardClient> listShardClients() {
    return targets.stream()
        .limit(listedShardCount)
        .map(target -> new ShardClient(this, target))
        .toList();
  }

  /** Returns the last known shard of an encoded key, given its table's partition part count. */
  public int findShardIndex(byte[] key, int partCount) {
    return map.findShardIndex(key, partCount);
  }

  PartitionMap getMap() {
    return map;
  }

  /** Discards the map first if it is that of another store. Event loop only. */
  void applyMapUpdate(MapUpdate update) {
    PartitionMap known = map;
    if (update.storeId() != 0 && update.storeId() != mapStoreId) {
      mapStoreId = update.storeId();
      if (!known.listMovedRanges().isEmpty()) {
        known = PartitionMap.createInitial(initialShardCount);
        mapGeneration++;
      }
    }
    map = known.mergeRanges(update.ranges());
  }

  /** Returns the number of discarded maps. Event loop only. */
  int getMapGeneration() {
    return mapGeneration;
  }

  /** Shard 0, which learns of every move, redirects the calls for a shard that was removed. */
  ShardTarget getTarget(int shardIndex) {
    return targets.get(shardIndex < listedShardCount ? shardIndex : 0);
  }
}
