package dev.pulsecache.runtime.store;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.runtime.call.CallPolicy;
import dev.pulsecache.runtime.call.CallScope;
import dev.pulsecache.runtime.call.Callee;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.ExternalReads;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One instance's client of the store. Thread-safe unless a method says otherwise. */
public final class StoreClient {
  private static final Logger logger = LoggerFactory.getLogger(StoreClient.class);

  private final Caller caller;
  private final Clock clock;
  private final List<ShardTarget> targets = new ArrayList<>();

  /** The callees of one shard. */
  record ShardTarget(Shard shard, ShardRouter router, Callee get, Callee scan, Callee write) {}

  public StoreClient(Caller caller, Clock clock, StoreConfig config) {
    this.caller = caller;
    this.clock = clock;
    for (ShardConfig shardConfig : config.shards()) {
      var shard = new Shard(shardConfig.index(), config.shardCount());
      var router = new ShardRouter(caller, clock, shard, shardConfig.replicas());
      targets.add(
          new ShardTarget(
              shard,
              router,
              caller.addCallee(shard.getValueEndpoint(), router),
              caller.addCallee(shard.getScanEndpoint(), router),
              caller.addCallee(shard.getWriteEndpoint(), router)));
    }
  }

  /** Returns the store as one handler run sees it. */
  public StoreWriter createStore(CallScope scope) {
    if (targets.isEmpty()) {
      throw new IllegalStateException("the cluster has no store; set store.shards");
    }
    return new ScopedStore(this, scope);
  }

  /** Returns the client of the instance that runs the handler of {@code context}. */
  public static StoreClient fromContext(ReadContext context) {
    return ((ScopedStore) context.getStore()).client;
  }

  public ExternalReads getExternalReads() {
    return caller.getExternalReads();
  }

  /** Returns an uncached store for work outside a handler. Its calls share one deadline. */
  public StoreWriter createDetachedStore(long timeoutNs) {
    var policy = CallPolicy.createDetached(clock.getMonotonicNs() + timeoutNs);
    return createStore(new CallScope(caller, null, policy));
  }

  /** Applies the replica addresses of a changed cluster file. Event loop only. */
  public void updateConfig(StoreConfig config) {
    if (config.shards().size() != targets.size()) {
      logger.error(
          "Ignoring store.shards: the shard count cannot change from {} to {}",
          targets.size(),
          config.shards().size());
      return;
    }
    for (ShardConfig shard : config.shards()) {
      targets.get(shard.index()).router().updateReplicas(shard.replicas());
    }
  }

  public List<ShardClient> listShardClients() {
    return targets.stream().map(target -> new ShardClient(this, target)).toList();
  }

  ShardTarget getTarget(Key<?> key) {
    return targets.get(Shard.computeIndex(key, targets.size()));
  }

  List<ShardTarget> getScanTargets(Key<?> prefix) {
    return prefix.isWithinOnePartition() ? List.of(getTarget(prefix)) : targets;
  }
}
